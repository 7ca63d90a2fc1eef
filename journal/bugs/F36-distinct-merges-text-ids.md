# A distinct meter on `value` merged different text ids

**Found by** the tester who followed up others' reports, a model.

**How it showed.** The strings "007", "07", "7", "12e3" and "12000" in `data.value` sealed as 2 distinct values. In any other field they are 5.

**Cause.** The decoder kept only the amount of `data.value`, so the text never reached the log.

**Fix.** A string that is not its number's shortest spelling also stays in the event's data. The stock job uses it for dimensions and distinct values.
`Event.data()` still gives the number, so no job changes. Refusing such definitions at `deploy` would have been simpler, but numeric ids in `value` work, and would have stopped working.

**Cost.** An amount such as "1.50" takes a few more bytes of log. Events that are already in the log have no text.

**Across the upgrade,** as the tester of this fix, a model, showed, "00042" is 42 before and "00042" after, so a span that holds both counts it twice. The old text is
lost, so no reading can be right for both halves. The changelog has an upgrade step.

**Test.** `CloudEventsTest.anAmountThatIsAStringKeepsItsSpellingUnlessTheNumberTellsIt` and `MetersTest.aStringInTheEventsValueIsTextAsInAnyOtherField`.
The fuzz test's reference reading has the same rule, written with `BigDecimal`.
