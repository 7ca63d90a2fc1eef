--
-- PostgreSQL database dump
--

\restrict gKEMK5CjQ1IGR31yMV6llLKjge78SGI0fMb6Vpp5552LKJeeTj4bZuRs3zcMFIk

-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

--
-- Name: switchyard; Type: SCHEMA; Schema: -; Owner: -
--

CREATE SCHEMA switchyard;


SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: adjustments; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.adjustments (
    "position" bigint NOT NULL,
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    reason text NOT NULL,
    version text NOT NULL,
    at timestamp with time zone NOT NULL,
    tenant text NOT NULL COLLATE pg_catalog."C",
    meter text NOT NULL COLLATE pg_catalog."C",
    count bigint NOT NULL,
    sum numeric NOT NULL,
    without_value bigint NOT NULL,
    aggregate text NOT NULL,
    dimensions jsonb NOT NULL,
    value numeric,
    state json,
    merged boolean DEFAULT false NOT NULL,
    merged_value numeric
);


--
-- Name: missed; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.missed (
    window_s bigint NOT NULL,
    since timestamp with time zone NOT NULL,
    until timestamp with time zone NOT NULL,
    reason text DEFAULT 'expired'::text NOT NULL
);


--
-- Name: sizes; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.sizes (
    window_s bigint NOT NULL,
    copied boolean DEFAULT true NOT NULL,
    kept_from timestamp with time zone DEFAULT '-infinity'::timestamp with time zone NOT NULL,
    sealed_before timestamp with time zone DEFAULT '-infinity'::timestamp with time zone NOT NULL
);


--
-- Name: totals; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.totals (
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    tenant text NOT NULL COLLATE pg_catalog."C",
    meter text NOT NULL COLLATE pg_catalog."C",
    owner text NOT NULL,
    count bigint NOT NULL,
    sum numeric NOT NULL,
    meter_sha256 bytea NOT NULL,
    without_value bigint NOT NULL,
    aggregate text DEFAULT 'sum'::text NOT NULL,
    dimensions jsonb DEFAULT '{}'::jsonb NOT NULL,
    value numeric
);


--
-- Name: windows; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.windows (
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    version bigint NOT NULL,
    sealed boolean NOT NULL,
    as_of timestamp with time zone NOT NULL
);


--
-- Name: adjusted_totals; Type: VIEW; Schema: switchyard; Owner: -
--

CREATE VIEW switchyard.adjusted_totals AS
 SELECT marked.window_s,
    marked.window_start,
    marked.tenant,
    marked.meter,
    marked.aggregate,
    marked.dimensions,
    (sum(marked.count))::bigint AS count,
    sum(marked.sum) AS sum,
    (sum(marked.without_value))::bigint AS without_value,
        CASE
            WHEN (marked.aggregate = 'max'::text) THEN max(marked.value) FILTER (WHERE marked.holds)
            WHEN ((marked.aggregate = 'min'::text) OR (count(*) FILTER (WHERE marked.holds) = 1)) THEN min(marked.value) FILTER (WHERE marked.holds)
            WHEN (marked.aggregate <> 'sum'::text) THEN (array_agg(marked.merged_value ORDER BY marked."position" DESC))[1]
            ELSE NULL::numeric
        END AS value
   FROM ( SELECT parts.window_s,
            parts.window_start,
            parts.tenant,
            parts.meter,
            parts.aggregate,
            parts.dimensions,
            parts.count,
            parts.sum,
            parts.without_value,
            parts.value,
            parts."position",
            parts.reason,
            parts.merged_value,
            (parts."position" >= max(
                CASE
                    WHEN (parts.reason = 'restated'::text) THEN parts."position"
                    ELSE (0)::bigint
                END) OVER (PARTITION BY parts.window_s, parts.window_start, parts.tenant, parts.meter, parts.aggregate, parts.dimensions)) AS holds
           FROM ( SELECT totals.window_s,
                    totals.window_start,
                    totals.tenant,
                    totals.meter,
                    totals.aggregate,
                    totals.dimensions,
                    totals.count,
                    totals.sum,
                    totals.without_value,
                    totals.value,
                    (0)::bigint AS "position",
                    ''::text AS reason,
                    NULL::numeric AS merged_value
                   FROM switchyard.totals
                UNION ALL
                 SELECT adjustments.window_s,
                    adjustments.window_start,
                    adjustments.tenant,
                    adjustments.meter,
                    adjustments.aggregate,
                    adjustments.dimensions,
                    adjustments.count,
                    adjustments.sum,
                    adjustments.without_value,
                    adjustments.value,
                    adjustments."position",
                    adjustments.reason,
                    adjustments.merged_value
                   FROM switchyard.adjustments) parts
          WHERE ((NOT (parts.window_s IN ( SELECT sizes.window_s
                   FROM switchyard.sizes
                  WHERE (NOT sizes.copied)))) AND (NOT (EXISTS ( SELECT
                   FROM switchyard.missed
                  WHERE ((missed.window_s = parts.window_s) AND (parts.window_start >= missed.since) AND (parts.window_start < missed.until) AND (NOT (EXISTS ( SELECT
                           FROM switchyard.windows
                          WHERE ((windows.window_s = parts.window_s) AND (windows.window_start = parts.window_start) AND windows.sealed)))))))))) marked
  GROUP BY marked.window_s, marked.window_start, marked.tenant, marked.meter, marked.aggregate, marked.dimensions;


--
-- Name: feed; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.feed (
    format integer NOT NULL,
    cluster text NOT NULL,
    "position" bigint NOT NULL,
    adjustment_position bigint DEFAULT 0 NOT NULL,
    windows text DEFAULT ''::text NOT NULL,
    taking_over boolean DEFAULT false NOT NULL,
    founded_s bigint DEFAULT 0 NOT NULL,
    shared_eras integer DEFAULT 1 NOT NULL
);


--
-- Name: superseded_adjustments; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.superseded_adjustments (
    replaced_by text NOT NULL,
    "position" bigint NOT NULL,
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    reason text NOT NULL,
    version text NOT NULL,
    at timestamp with time zone NOT NULL,
    tenant text NOT NULL COLLATE pg_catalog."C",
    meter text NOT NULL COLLATE pg_catalog."C",
    count bigint NOT NULL,
    sum numeric NOT NULL,
    without_value bigint NOT NULL,
    aggregate text NOT NULL,
    dimensions jsonb NOT NULL,
    value numeric,
    state json,
    merged boolean NOT NULL,
    merged_value numeric
);

ALTER TABLE ONLY switchyard.superseded_adjustments REPLICA IDENTITY FULL;


--
-- Name: superseded_totals; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.superseded_totals (
    replaced_by text NOT NULL,
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    tenant text NOT NULL COLLATE pg_catalog."C",
    meter text NOT NULL COLLATE pg_catalog."C",
    owner text NOT NULL,
    count bigint NOT NULL,
    sum numeric NOT NULL,
    meter_sha256 bytea NOT NULL,
    without_value bigint NOT NULL,
    aggregate text NOT NULL,
    dimensions jsonb NOT NULL,
    value numeric
);

ALTER TABLE ONLY switchyard.superseded_totals REPLICA IDENTITY FULL;


--
-- Name: superseded_windows; Type: TABLE; Schema: switchyard; Owner: -
--

CREATE TABLE switchyard.superseded_windows (
    replaced_by text NOT NULL,
    window_s bigint NOT NULL,
    window_start timestamp with time zone NOT NULL,
    version bigint NOT NULL,
    sealed boolean NOT NULL,
    as_of timestamp with time zone NOT NULL
);

ALTER TABLE ONLY switchyard.superseded_windows REPLICA IDENTITY FULL;


--
-- Data for Name: adjustments; Type: TABLE DATA; Schema: switchyard; Owner: -
--

INSERT INTO switchyard.adjustments VALUES (1, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'calls', 1, 31, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (3, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 31, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (4, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'calls', 1, 34, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (6, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 34, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (7, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'calls', 1, 35, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (9, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 35, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (10, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'calls', 1, 31, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (12, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 31, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (13, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'calls', 1, 34, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (15, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 34, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (16, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'calls', 1, 35, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (18, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 35, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (19, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'calls', 1, 36, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (21, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 36, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (22, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'calls', 1, 32, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (24, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 32, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (25, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'calls', 1, 33, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (27, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 33, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (28, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'calls', 1, 30, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (30, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 30, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (31, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'calls', 1, 36, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (33, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 36, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (34, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'calls', 1, 32, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (36, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 32, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (37, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'calls', 1, 33, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (39, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 33, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (40, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'calls', 1, 30, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (42, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 30, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (43, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'calls', 0, 26, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (44, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 52, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (45, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'calls', 0, 21, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (46, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 42, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (47, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'calls', 0, 24, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (48, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 48, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (49, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'calls', 0, 25, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (50, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 50, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (51, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'calls', 0, 22, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (5, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (23, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (8, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (29, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (26, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (32, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (11, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (14, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-4', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (35, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-2', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (17, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-5', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (41, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-0', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (38, 10, '2027-01-07 12:12:00+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-3', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (52, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 44, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (53, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'calls', 0, 23, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (54, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 46, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (55, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'calls', 0, 20, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (56, 2, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 40, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (57, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'calls', 0, 26, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (58, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 52, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (59, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'calls', 0, 21, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (60, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 42, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (61, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'calls', 0, 24, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (62, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 48, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (63, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'calls', 0, 25, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (64, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 50, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (65, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'calls', 0, 22, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (66, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 44, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (67, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'calls', 0, 23, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (68, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 46, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (69, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'calls', 0, 20, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (70, 10, '2027-01-07 12:12:10+00', 'restated', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'peak', 0, 0, 0, 'max', '{"region": "eu"}', 40, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (71, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'calls', 1, 82, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (73, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 82, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (74, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'calls', 1, 88, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (76, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 88, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (77, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'calls', 1, 90, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (79, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 90, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (80, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'calls', 1, 82, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (82, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 82, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (83, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'calls', 1, 88, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (85, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 88, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (86, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'calls', 1, 90, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (88, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 90, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (89, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'calls', 1, 92, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (91, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 92, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (92, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'calls', 1, 84, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (94, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 84, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (95, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'calls', 1, 86, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (97, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 86, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (98, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'calls', 1, 80, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (100, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 80, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (101, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'calls', 1, 92, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (75, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (93, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (99, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (96, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (81, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (84, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-4', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (87, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (103, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 92, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (104, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'calls', 1, 84, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (106, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 84, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (107, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'calls', 1, 86, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (109, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 86, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (110, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'calls', 1, 80, 0, 'sum', '{}', NULL, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (112, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'peak', 1, 0, 0, 'max', '{"region": "eu"}', 80, NULL, false, NULL);
INSERT INTO switchyard.adjustments VALUES (20, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (2, 2, '2027-01-07 12:12:02+00', 'backfill', 'v1', '2027-01-07 12:12:10+00', 'tenant-1', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["backfill"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (90, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (72, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-1', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (78, 2, '2027-01-07 12:12:14+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-5', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 1);
INSERT INTO switchyard.adjustments VALUES (102, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'Zoë''s "shop"', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (105, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-2', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (111, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-0', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);
INSERT INTO switchyard.adjustments VALUES (108, 10, '2027-01-07 12:12:10+00', 'backfill', 'doubling', '2027-01-07 12:12:27+00', 'tenant-3', 'ids', 1, 0, 0, 'distinct', '{}', 1, '{"members":["into the restated"]}', true, 2);


--
-- Data for Name: feed; Type: TABLE DATA; Schema: switchyard; Owner: -
--

INSERT INTO switchyard.feed VALUES (6, 'fixture', 8, 112, '', false, 1799323916, 1);


--
-- Data for Name: missed; Type: TABLE DATA; Schema: switchyard; Owner: -
--



--
-- Data for Name: sizes; Type: TABLE DATA; Schema: switchyard; Owner: -
--

INSERT INTO switchyard.sizes VALUES (2, true, '-infinity', '2027-01-07 12:12:26+00');
INSERT INTO switchyard.sizes VALUES (10, true, '-infinity', '2027-01-07 12:12:20+00');


--
-- Data for Name: superseded_adjustments; Type: TABLE DATA; Schema: switchyard; Owner: -
--



--
-- Data for Name: superseded_totals; Type: TABLE DATA; Schema: switchyard; Owner: -
--



--
-- Data for Name: superseded_windows; Type: TABLE DATA; Schema: switchyard; Owner: -
--



--
-- Data for Name: totals; Type: TABLE DATA; Schema: switchyard; Owner: -
--

INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'calls', 'v1', 1, 26, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 26);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-0', 'calls', 'v1', 1, 20, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-0', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-0', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 20);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-1', 'calls', 'v1', 1, 21, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-1', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-1', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 21);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-2', 'calls', 'v1', 1, 22, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-2', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-2', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 22);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-3', 'calls', 'v1', 1, 23, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-3', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-3', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 23);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-4', 'calls', 'v1', 1, 24, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-4', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-4', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 24);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-5', 'calls', 'v1', 1, 25, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-5', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:10+00', 'tenant-5', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 25);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'calls', 'v1', 1, 16, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 16);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-0', 'calls', 'v1', 1, 10, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-0', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-0', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 10);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-1', 'calls', 'v1', 1, 11, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-1', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-1', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 11);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-2', 'calls', 'v1', 1, 12, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-2', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-2', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 12);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-3', 'calls', 'v1', 1, 13, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-3', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-3', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 13);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-4', 'calls', 'v1', 1, 14, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-4', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-4', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 14);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-5', 'calls', 'v1', 1, 15, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-5', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:00+00', 'tenant-5', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 15);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'calls', 'v1', 1, 16, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'Zoë''s "shop"', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 16);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-0', 'calls', 'v1', 1, 10, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-0', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-0', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 10);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-1', 'calls', 'v1', 1, 11, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-1', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-1', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 11);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-2', 'calls', 'v1', 1, 12, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-2', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-2', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 12);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-3', 'calls', 'v1', 1, 13, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-3', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-3', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 13);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-4', 'calls', 'v1', 1, 14, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-4', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-4', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 14);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-5', 'calls', 'v1', 1, 15, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-5', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (10, '2027-01-07 12:12:00+00', 'tenant-5', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 15);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'calls', 'v1', 1, 26, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'Zoë''s "shop"', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 26);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-0', 'calls', 'v1', 1, 20, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-0', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-0', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 20);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-1', 'calls', 'v1', 1, 21, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-1', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-1', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 21);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-2', 'calls', 'v1', 1, 22, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-2', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-2', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 22);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-3', 'calls', 'v1', 1, 23, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-3', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-3', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 23);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-4', 'calls', 'v1', 1, 24, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-4', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-4', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 24);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-5', 'calls', 'v1', 1, 25, '\xf46f5990ebfadcab199107258b9dadd8711bd7946d8d00091a1073effcf2a843', 0, 'sum', '{}', NULL);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-5', 'ids', 'v1', 1, 0, '\xe0f2bb22022e4d3a031513190485a29a7dce74e9e1bb45c35ffe98a5abaf2b65', 0, 'distinct', '{}', 1);
INSERT INTO switchyard.totals VALUES (2, '2027-01-07 12:12:10+00', 'tenant-5', 'peak', 'v1', 1, 0, '\xbc57590a602d2a83de77f683c00e64e3959b554a1aa44d9f36843027635b9f81', 0, 'max', '{"region": "eu"}', 25);


--
-- Data for Name: windows; Type: TABLE DATA; Schema: switchyard; Owner: -
--

INSERT INTO switchyard.windows VALUES (2, '2027-01-07 12:12:10+00', 1, true, '2027-01-07 12:12:18+00');
INSERT INTO switchyard.windows VALUES (10, '2027-01-07 12:12:10+00', 1, true, '2027-01-07 12:12:26+00');
INSERT INTO switchyard.windows VALUES (2, '2027-01-07 12:12:00+00', 1, true, '2027-01-07 12:12:08+00');
INSERT INTO switchyard.windows VALUES (10, '2027-01-07 12:12:00+00', 1, true, '2027-01-07 12:12:16+00');


--
-- Name: adjustments adjustments_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.adjustments
    ADD CONSTRAINT adjustments_pkey PRIMARY KEY ("position");


--
-- Name: feed feed_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.feed
    ADD CONSTRAINT feed_pkey PRIMARY KEY (format);


--
-- Name: missed missed_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.missed
    ADD CONSTRAINT missed_pkey PRIMARY KEY (window_s, since, reason);


--
-- Name: sizes sizes_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.sizes
    ADD CONSTRAINT sizes_pkey PRIMARY KEY (window_s);


--
-- Name: totals totals_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.totals
    ADD CONSTRAINT totals_pkey PRIMARY KEY (window_s, window_start, tenant, meter_sha256);


--
-- Name: windows windows_pkey; Type: CONSTRAINT; Schema: switchyard; Owner: -
--

ALTER TABLE ONLY switchyard.windows
    ADD CONSTRAINT windows_pkey PRIMARY KEY (window_s, window_start);


--
-- Name: adjustments_window_s_window_start_idx; Type: INDEX; Schema: switchyard; Owner: -
--

CREATE INDEX adjustments_window_s_window_start_idx ON switchyard.adjustments USING btree (window_s, window_start);


--
-- Name: adjustments_window_s_window_start_idx1; Type: INDEX; Schema: switchyard; Owner: -
--

CREATE INDEX adjustments_window_s_window_start_idx1 ON switchyard.adjustments USING btree (window_s, window_start) WHERE ((NOT merged) AND (reason = 'backfill'::text) AND (aggregate = ANY (ARRAY['latest'::text, 'distinct'::text])));


--
-- Name: windows_window_s_window_start_idx; Type: INDEX; Schema: switchyard; Owner: -
--

CREATE INDEX windows_window_s_window_start_idx ON switchyard.windows USING btree (window_s, window_start) WHERE (NOT sealed);


--
-- PostgreSQL database dump complete
--

\unrestrict gKEMK5CjQ1IGR31yMV6llLKjge78SGI0fMb6Vpp5552LKJeeTj4bZuRs3zcMFIk

