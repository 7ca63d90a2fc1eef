-- While taking_over: how many of the cluster's eras, oldest first, are known to be in the past of the schema's rows too.
ALTER TABLE feed ADD shared_eras integer NOT NULL DEFAULT 1;

UPDATE feed SET format = 6;
