-- Spans that are missed as 'unsealed', 'uncorrected' or 'superseded' stay in this view: nobody has better totals for them.
-- A restated value replaces all before it, and a backfilled one merges. Merging a latest or distinct value needs state
-- that totals does not hold, so the sink stores the cluster's result with the backfill, once the window is sealed.
CREATE VIEW known_totals AS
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
        AND missed.reason IN ('expired', 'incomplete')
        AND NOT EXISTS (
            SELECT FROM windows
            WHERE windows.window_s = parts.window_s AND windows.window_start = parts.window_start AND sealed))
) AS marked
GROUP BY window_s, window_start, tenant, meter, aggregate, dimensions;

-- Stable, so that a query's conditions are pushed down to it, and costly, so that they are tested first.
CREATE FUNCTION refuse_missed(span missed, window_start timestamptz) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE COST 1000 AS $$
BEGIN
    RAISE EXCEPTION 'the totals of the % s window at % cannot be trusted: the table missed lists % to % as %',
        span.window_s, window_start, span.since, span.until, span.reason
    USING HINT = 'Limit window_s and window_start in WHERE to other windows, or read what there is from known_totals.';
END $$;

CREATE FUNCTION refuse_size(span missed) RETURNS timestamptz
LANGUAGE plpgsql STABLE PARALLEL SAFE COST 1000 AS $$
BEGIN
    RAISE EXCEPTION 'the totals of % s windows cannot be trusted: the table missed lists % to % as %, which is too many windows to check',
        span.window_s, span.since, span.until, span.reason
    USING HINT = 'Query a larger window_s, have the sink keep less of this one (--window SIZE=90d), or read known_totals.';
END $$;

-- A sum that leaves a window out is as wrong as one with bad rows, so a query that reaches a missed window fails.
-- The refusal stands for each column too, or a condition on a tenant would drop the row before it is raised. No two
-- columns are the same expression, or the planner would find that conditions on both cannot hold.
CREATE OR REPLACE VIEW adjusted_totals AS
SELECT * FROM known_totals
UNION ALL
SELECT missed.window_s, window_start, refusal || 'tenant', refusal || 'meter', refusal || 'aggregate', refusal::jsonb,
    refusal::bigint, refusal::numeric, -refusal::bigint, -refusal::numeric
FROM missed
JOIN sizes ON sizes.window_s = missed.window_s AND copied
CROSS JOIN LATERAL (
    SELECT extract(epoch FROM greatest(since, kept_from, 'epoch'))::bigint AS first_s,
        extract(epoch FROM least(until, '9999-01-01Z'))::bigint - missed.window_s AS last_s
) AS bounds
-- A view cannot see a query's bounds, so it offers every window, and each query of the size pays for that. Where they are
-- more than there are minutes since 1970, it refuses them all.
CROSS JOIN LATERAL (
    SELECT refuse_size(missed) AS window_start WHERE (last_s - first_s) / missed.window_s > 50000000
    UNION ALL
    SELECT to_timestamp(generate_series(last_s, first_s, -missed.window_s))
    UNION ALL
    SELECT since WHERE since >= kept_from
    UNION ALL
    SELECT window_start FROM adjustments WHERE window_s = missed.window_s AND window_start >= since AND window_start < until
) AS starts
CROSS JOIN LATERAL (
    SELECT CASE
        WHEN reason <> 'expired' OR NOT EXISTS (
            SELECT FROM windows WHERE window_s = missed.window_s AND window_start = starts.window_start AND sealed)
        THEN refuse_missed(missed, window_start)
    END AS refusal
) AS verdict
-- What had expired before the schema's past begins is listed in every schema, and would fail each query without a start.
WHERE since > '-infinity' AND refusal IS NOT NULL;

UPDATE feed SET format = 7;
