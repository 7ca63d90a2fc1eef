-- True from the moment that a restored cluster takes the schema, until what it does not have has been set aside.
ALTER TABLE feed ADD taking_over boolean NOT NULL DEFAULT false;

-- The cluster's first tick, or 0 until a sink has seen it. One that is founded again keeps its id, but not its positions.
ALTER TABLE feed ADD founded_s bigint NOT NULL DEFAULT 0;

CREATE TABLE superseded_windows (replaced_by text NOT NULL, LIKE windows);
CREATE TABLE superseded_totals (replaced_by text NOT NULL, LIKE totals);
CREATE TABLE superseded_adjustments (replaced_by text NOT NULL, LIKE adjustments);
ALTER TABLE superseded_adjustments REPLICA IDENTITY FULL;

-- How far each size is known to be copied: windows that start in [kept_from, sealed_before) are, unless they were missed.
CREATE TABLE sizes (
    window_s bigint PRIMARY KEY,
    copied boolean NOT NULL DEFAULT true,
    kept_from timestamptz NOT NULL DEFAULT '-infinity',
    sealed_before timestamptz NOT NULL DEFAULT '-infinity'
);
INSERT INTO sizes (window_s, sealed_before)
SELECT window_s, coalesce(max(window_start) FILTER (WHERE sealed) + window_s * interval '1 s', min(window_start))
FROM windows GROUP BY window_s;

CREATE INDEX ON windows (window_s, window_start) WHERE NOT sealed;

-- Windows that start in [since, until) expired in the cluster. Unless one is here sealed, its totals are not known.
CREATE TABLE missed (
    window_s bigint NOT NULL,
    since timestamptz NOT NULL,
    until timestamptz NOT NULL,
    PRIMARY KEY (window_s, since)
);

-- A restated value replaces all before it, and a backfilled one merges. Merging a latest or distinct value needs state
-- that totals does not hold, so the sink stores the cluster's result with the backfill, once the window is sealed.
CREATE OR REPLACE VIEW adjusted_totals AS
SELECT window_s, window_start, tenant, meter, aggregate, dimensions,
    sum(count)::bigint AS count, sum(sum) AS sum, sum(without_value)::bigint AS without_value,
    CASE
        WHEN aggregate = 'max' THEN max(value) FILTER (WHERE holds)
        WHEN aggregate = 'min' OR count(*) FILTER (WHERE holds) = 1 THEN min(value) FILTER (WHERE holds)
        WHEN aggregate <> 'sum' THEN (array_agg(merged_value ORDER BY position DESC))[1]
    END AS value
FROM (
    SELECT *, position >= max(CASE WHEN reason = 'restated' THEN position ELSE 0 END)
        OVER (PARTITION BY window_s, window_start, tenant, meter, aggregate, dimensions) AS holds
    FROM (
        SELECT window_s, window_start, tenant, meter, aggregate, dimensions, count, sum, without_value, value,
            0::bigint AS position, ''::text AS reason, NULL::numeric AS merged_value
        FROM totals
        UNION ALL
        SELECT window_s, window_start, tenant, meter, aggregate, dimensions, count, sum, without_value, value,
            position, reason, merged_value
        FROM adjustments
    ) AS parts
    WHERE window_s NOT IN (SELECT window_s FROM sizes WHERE NOT copied)
    AND NOT EXISTS (
        SELECT FROM missed
        WHERE missed.window_s = parts.window_s AND parts.window_start >= since AND parts.window_start < until
        AND NOT EXISTS (
            SELECT FROM windows
            WHERE windows.window_s = parts.window_s AND windows.window_start = parts.window_start AND sealed))
) AS marked
GROUP BY window_s, window_start, tenant, meter, aggregate, dimensions;

UPDATE feed SET format = 3;
