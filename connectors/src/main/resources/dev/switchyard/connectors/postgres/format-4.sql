-- Windows that return are deleted from these, which have no key. Under a publication, that needs an identity.
ALTER TABLE superseded_windows REPLICA IDENTITY FULL;
ALTER TABLE superseded_totals REPLICA IDENTITY FULL;

UPDATE feed SET format = 4;
