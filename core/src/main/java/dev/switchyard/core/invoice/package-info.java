/** Decides which sealed totals are fit for an invoice. Every reader shows what {@link dev.switchyard.core.invoice.Obstacles} finds. */
package dev.switchyard.core.invoice;
