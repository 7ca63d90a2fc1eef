-- Under a publication, a table without a key cannot be updated.
ALTER TABLE feed
    ADD PRIMARY KEY (format),
    ADD adjustment_position bigint NOT NULL DEFAULT 0,
    ADD windows text NOT NULL DEFAULT '';

-- From here on meter_sha256 also covers the aggregate and dimensions. For a plain sum it is unchanged.
ALTER TABLE totals
    ADD without_value bigint NOT NULL DEFAULT 0,
    ADD aggregate text NOT NULL DEFAULT 'sum',
    ADD dimensions jsonb NOT NULL DEFAULT '{}',
    ADD value numeric;
-- Stops a sink of the earlier format that is still running: it would keep rows that a recomputed window has lost.
ALTER TABLE totals ALTER without_value DROP DEFAULT;

CREATE TABLE adjustments (
    position bigint PRIMARY KEY,
    window_s bigint NOT NULL,
    window_start timestamptz NOT NULL,
    reason text NOT NULL,
    version text NOT NULL,
    at timestamptz NOT NULL,
    tenant text COLLATE "C" NOT NULL,
    meter text COLLATE "C" NOT NULL,
    count bigint NOT NULL,
    sum numeric NOT NULL,
    without_value bigint NOT NULL,
    aggregate text NOT NULL,
    dimensions jsonb NOT NULL,
    value numeric,
    state json,
    merged boolean NOT NULL DEFAULT false,
    merged_value numeric
);
CREATE INDEX ON adjustments (window_s, window_start);
CREATE INDEX ON adjustments (window_s, window_start)
    WHERE NOT merged AND reason = 'backfill' AND aggregate IN ('latest', 'distinct');

-- A restated value replaces all before it, and a backfilled one merges. Merging a latest or distinct value needs state
-- that totals does not hold, so the sink stores the cluster's result with the backfill, once the window is sealed.
CREATE VIEW adjusted_totals AS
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
) AS marked
GROUP BY window_s, window_start, tenant, meter, aggregate, dimensions;

UPDATE feed SET format = 2;
