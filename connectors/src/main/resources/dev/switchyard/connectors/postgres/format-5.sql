-- Or 'incomplete', for windows that may have lost events before a restore, and that the schema has no totals of.
ALTER TABLE missed ADD reason text NOT NULL DEFAULT 'expired';
ALTER TABLE missed DROP CONSTRAINT missed_pkey, ADD PRIMARY KEY (window_s, since, reason);

UPDATE feed SET format = 5;
