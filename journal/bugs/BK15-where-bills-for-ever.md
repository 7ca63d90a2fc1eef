# By default, a key that stopped matching `where` billed for ever

**Found by** a tester of release 0.5, a model.

**How it showed.** A machine left the paid tier and kept its level. A stop that named the new tier was passed over too.

**Cause.** `otherwise` had the default `ignore`. Neither choice suits every `where`.

**Fix.** A new build is refused until each level with a `where` says `otherwise`. `status` names a deployed one that does not.

**Cost.** A list of meters that 0.5.0 took may need one more key.

**Test.** `EndingLevelsTest.aLevelWithAWhereMustSayWhatOtherEventsDoAndOneThatRunsAlreadyIsNamed`.
