-- A window with no event is not in the table windows, but can have levels and backfills, and after a loss these may be the only
-- copy. Levels are stored whole, so they always show. An adjustment shows only where its window's totals are known, which in an
-- incomplete span holds for those that the lost cluster made: the ones from before the span's seen_at.
CREATE OR REPLACE VIEW known_totals AS
SELECT window_s, window_start, tenant, meter, aggregate, dimensions,
    sum(count)::bigint AS count, sum(sum) AS sum, sum(without_value)::bigint AS without_value,
    CASE
        WHEN aggregate = 'level' THEN sum(value)
        WHEN aggregate = 'max' THEN max(value) FILTER (WHERE holds)
        WHEN aggregate = 'min' OR count(*) FILTER (WHERE holds) = 1 THEN min(value) FILTER (WHERE holds)
        WHEN aggregate <> 'sum' THEN (array_agg(merged_value ORDER BY position DESC))[1]
    END AS value
FROM (
    SELECT *, position >= max(CASE WHEN reason = 'restated' THEN position ELSE 0 END)
        OVER (PARTITION BY window_s, window_start, tenant, meter, aggregate, dimensions) AS holds
    FROM (
        SELECT window_s, window_start, tenant, meter, aggregate, dimensions, count, sum, without_value, value,
            0::bigint AS position, ''::text AS reason, NULL::numeric AS merged_value, false AS is_level, NULL::timestamptz AS made_at
        FROM totals
        UNION ALL
        SELECT window_s, window_start, tenant, meter, aggregate, dimensions, count, sum, without_value, value,
            position, reason, merged_value, false, at
        FROM adjustments
        UNION ALL
        SELECT window_s, window_start, tenant, meter, 'level'::text, dimensions, 0::bigint, 0::numeric, 0::bigint, value,
            0::bigint, ''::text, NULL::numeric, true, NULL::timestamptz
        FROM levels
    ) AS parts
    WHERE window_s NOT IN (SELECT window_s FROM sizes WHERE NOT copied)
    AND NOT EXISTS (
        SELECT FROM missed
        WHERE missed.window_s = parts.window_s AND parts.window_start >= since AND parts.window_start < until
        AND missed.reason IN ('expired', 'incomplete') AND NOT parts.is_level
        AND (missed.reason = 'incomplete' AND parts.made_at < seen_at) IS NOT TRUE
        AND NOT EXISTS (
            SELECT FROM windows
            WHERE windows.window_s = parts.window_s AND windows.window_start = parts.window_start AND sealed))
) AS marked
GROUP BY window_s, window_start, tenant, meter, aggregate, dimensions;

UPDATE feed SET format = 9;
