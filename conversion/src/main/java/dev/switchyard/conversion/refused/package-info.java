/** The refused events that releases up to 0.4 kept on each node. The node hands them to the logs, and then deletes them. */
package dev.switchyard.conversion.refused;
