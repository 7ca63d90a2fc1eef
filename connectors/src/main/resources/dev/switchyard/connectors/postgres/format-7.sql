-- Spans that are missed as 'unsealed' or 'uncorrected' stay in the view: nobody has better totals for them.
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
        AND missed.reason IN ('expired', 'incomplete')
        AND NOT EXISTS (
            SELECT FROM windows
            WHERE windows.window_s = parts.window_s AND windows.window_start = parts.window_start AND sealed))
) AS marked
GROUP BY window_s, window_start, tenant, meter, aggregate, dimensions;

UPDATE feed SET format = 7;
