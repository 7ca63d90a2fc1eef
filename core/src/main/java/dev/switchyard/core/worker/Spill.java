package dev.switchyard.core.worker;

import dev.switchyard.core.spill.RowFiles;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Where a computation keeps rows until their commit, once they outgrow its memory. It cannot commit them sooner, since
 * the log alone must decide what a commit covers.
 *
 * @param limitBytes how much memory its rows may take just now
 */
public record Spill(LongSupplier limitBytes, Supplier<RowFiles.Draft> files) {}
