CREATE TABLE feed (
    format integer NOT NULL,
    cluster text NOT NULL,
    position bigint NOT NULL
);

CREATE TABLE windows (
    window_s bigint NOT NULL,
    window_start timestamptz NOT NULL,
    version bigint NOT NULL,
    sealed boolean NOT NULL,
    as_of timestamptz NOT NULL,
    PRIMARY KEY (window_s, window_start)
);

CREATE TABLE totals (
    window_s bigint NOT NULL,
    window_start timestamptz NOT NULL,
    tenant text COLLATE "C" NOT NULL,
    meter text COLLATE "C" NOT NULL,
    owner text NOT NULL,
    count bigint NOT NULL,
    sum numeric NOT NULL,
    -- The longest tenant and the longest meter would not fit in one index entry.
    meter_sha256 bytea NOT NULL,
    PRIMARY KEY (window_s, window_start, tenant, meter_sha256)
);
