/**
 * What a reply says of where its time went, and how a sender chooses a node by that. It has no thread, socket or clock,
 * so any sender can use it.
 */
package dev.switchyard.choice;
