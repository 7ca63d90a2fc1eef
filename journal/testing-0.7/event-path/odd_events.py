"""Seeded request bodies whose events keep to a layout, and now and then just miss it."""
import base64, json, random, struct, sys, uuid
from datetime import datetime, timezone

HEX, B32 = "0123456789abcdef", "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
B64 = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_"
NUMBERS = ("0 0.0 0.00 -0 -0.0 1.0 1.50 10 100 1000000 9999999 10000000 99999999 1.23456 1.234567 0.00001 0.000000 12345.6 1e3 1E+3 1.5e-3 "
           "1234567e1 123456e1 -1 -1.5 9223372036854775807 9223372036854775808 -9223372036854775808 4611686018427387904 999999999999999999 "
           "0.000000000000000001 1e37 1e38 1e-38 1e-39 1e400 " + "9" * 38 + "." + "9" * 38).split()
BROKEN = "01 1. .5 1..2 1.2.3 +1 1e 0x10 NaN 1_0 00 1.5x".split()
OTHERS = ['null', 'true', 'false', '""', '"12"', '"1.50"', '" 7"', '"007"', '"1e2"', '"x"', '{}', '[]', '{ }', '[1, 2]', '{"a":{"b":[null,{}]}}',
          r'"a\"b"', r'"a\\"', r'"\u0041"', r'"\ud83d\ude00"', r'"\ud800"', r'"\u0000"', '"é😀"', '"null"', '"\\/"']


class Sender:
    """Has habits: one order of keys, one spacing, and one kind of value for each."""

    def __init__(self, r, tenants, times, broken):
        self.r, self.tenants, self.times, self.broken = r, tenants, times, broken
        self.odd = r.choice([0, .002, .02, .02, .2])
        self.counter = r.choice([0, 95, 9990, 10 ** 18 - 20])
        self.comma, self.colon = r.choice([(",", ":"), (",", ":"), (", ", ": "), (" ,\t", " : ")])
        self.ids = [self.id_kind() for _ in range(r.choice([1, 1, 1, 2, 5, 40]))]
        self.amount, self.digits = self.number_kind(), r.choice([0, 3, 3, 3, 6, 9, 12])
        names = ["region", "k", "Z", "user", "a-very-long-key-that-takes-several-steps", "ключ", "cpus", "time", "id", "data", "type"]
        self.data = [(k, self.value_kind()) for k in r.sample(names, r.randrange(8))]
        self.data += [(f"f{k}", self.value_kind()) for k in range(r.choice([0] * 12 + [52, 70]))]
        if r.random() < .95: self.data.insert(r.randrange(len(self.data) + 1), (r.choice(["value"] * 15 + ["Value"]), self.amount))
        self.extensions = [(k, self.value_kind()) for k in r.sample(["traceparent", "z", "Z", "seq", "value"], r.choice([0, 0, 1, 3]))]
        self.keys = ["id", "source", "subject", "type", "time", "data"] + [k for k, _ in self.extensions] + r.sample(["specversion", "datacontenttype"], r.randrange(3))
        r.shuffle(self.keys)

    def text(self, alphabet, n): return "".join(self.r.choices(alphabet, k=n))
    def uuid(self): return str(uuid.UUID(int=self.r.getrandbits(128)))
    def next(self):
        self.counter += 1
        return self.counter

    def id_kind(self):
        r = self.r
        n = r.choice([1, 7, 8, 9, 15, 16, 17, 24, 26, 32, 35, 36, 37, 64, 127, 128, 129])
        prefix = r.choice(["", "", "", "evt_", "req-", "a:b/", "é", "0", "topic-%d-" % r.randrange(99), "x" * 63 + "-", "x" * 64 + "-", "-"])
        tail = r.choice([self.uuid, self.uuid, lambda: self.uuid().upper(), lambda: self.text(HEX, n), lambda: self.text(HEX.upper(), n),
                         lambda: self.text(B32, 26), lambda: self.text(B32.lower(), n), lambda: self.text(B64, n), lambda: str(self.next()),
                         lambda: "%0*d" % (n, self.next()), lambda: self.text("0", r.randrange(4)) + str(self.next() // 3),
                         lambda: self.text(HEX, 6) + r.choice("-.=/"), lambda: self.text("aé😀+/", n), lambda: self.text(B64, r.randrange(1, 300)),
                         lambda: self.uuid() + "-1", lambda: self.uuid()[r.choice([8, 9, 13]):], lambda: self.text(HEX, r.choice([950, 1020, 1024]))])
        return lambda: prefix + tail()

    def number_kind(self):
        r = self.r
        places, top = r.choice([0, 0, 0, 1, 2, 5, 9]), 10 ** r.choice([1, 3, 5, 7, 8, 18, 19])
        plain = lambda: str(r.randrange(top)) + ("." + self.text("00123456789", places) if places else "")
        return r.choice([plain, plain, plain, lambda: '"%s"' % plain(), lambda: r.choice(["", "-"]) + plain(), lambda: r.choice(NUMBERS)])

    def value_kind(self, depth=0):
        r = self.r
        words, one = [self.text(B64, r.randrange(20)) for _ in range(r.choice([1, 3, 300]))], self.id_kind()
        if depth < 3 and r.random() < .12:
            inner = [(k, self.value_kind(depth + 1)) for k in r.sample(["a", "b", "value"], r.randrange(4))]
            return lambda: self.object([(k, self.maybe_odd(v())) for k, v in inner])
        return r.choice([lambda: '"%s"' % r.choice(words), lambda: '"%s"' % one(), self.number_kind(), lambda: r.choice(OTHERS[:3]),
                         lambda: '"00-%s-%s-01"' % (self.text(HEX, 32), self.text(HEX, 16)), lambda: '"%s"' % self.time()])

    def near(self, text):
        """One character changed, dropped, added or escaped."""
        r = self.r
        at = r.choice([0, len(text) - 1, r.randrange(len(text))]) if text else 0
        c = text[at:at + 1] or "a"
        escaped = "\\u%04x" % ord(c) if ord(c) < 65536 else c
        return text[:at] + r.choice([c.swapcase(), "", c + c, escaped, "é", r.choice("gG/:@`-_ .0fFIlZ\x7f"), "\\\"", "\\\\"]) + text[at + 1:]

    def maybe_near(self, text): return self.near(text) if self.r.random() < self.odd else text

    def maybe_odd(self, value):
        r = self.r
        if r.random() >= self.odd: return value
        if value[0] == '"' and "\\" not in value and r.random() < .7: return '"%s"' % self.near(value[1:-1])
        return r.choice(NUMBERS + OTHERS + BROKEN * self.broken)

    def time(self):
        r = self.r
        offset = r.choice([330, -480, 0]) if r.random() < self.odd else None
        digits = r.randrange(13) if r.random() < self.odd else self.digits
        text = datetime.fromtimestamp(self.times(r) + 60 * (offset or 0), timezone.utc).strftime("%Y-%m-%dT%H:%M:%S")
        zone = "Z" if offset is None else "%s%02d:%02d" % ("-" if offset < 0 else "+", *divmod(abs(offset), 60))
        return text + ("." + self.text("000123456789", digits) if digits else "") + zone

    def object(self, members):
        r = self.r
        if members and r.random() < self.odd / 3:
            at = r.randrange(len(members))
            members = r.choice([members[:at] + members[at + 1:], members + [members[at]], members[::-1],
                                members[:at] + [(self.near(members[at][0]), members[at][1])] + members[at + 1:]])
        return "{" + self.comma.join('"%s"%s%s' % (k, self.colon, v) for k, v in members) + "}"

    def event(self):
        r = self.r
        data = self.object([(k, self.maybe_odd(v())) for k, v in self.data])
        if r.random() < self.odd / 4: data = r.choice([json.dumps(data), self.amount(), "null"])
        fields = {"id": self.maybe_odd('"%s"' % r.choice(self.ids)()), "source": '"%s"' % self.maybe_near(r.choice(["edge-4", "0123456789abcdef", "0123456789abcdefg"])),
                  "subject": '"%s"' % r.choice(self.tenants), "type": '"%s"' % self.maybe_near(r.choice(["m", "egress_bytes"])),
                  "time": '"%s"' % (self.maybe_near(self.time()) if self.broken else self.time()), "data": data,
                  "specversion": '"1.0"', "datacontenttype": '"application/json"', **{k: self.maybe_odd(v()) for k, v in self.extensions}}
        return self.object([(k, fields[k]) for k in self.keys])


def body(r, events):
    """Returns whether it is JSON Lines, and its bytes."""
    form = r.randrange(5)
    return form == 0, ("\n".join(events) if form < 2 else "[" + r.choice([",", ",", ", ", ",\n  ", " ,"]).join(events) + "]").encode()


def damage(r, text):
    text = bytearray(text)
    for _ in range(r.choice([1, 1, 3])):
        at = r.randrange(len(text))
        text[at:at + r.choice([0, 1, 1])] = r.choice([b"", b'"', b",", b"}", b"{", b"]", b"\\", b"\0", b"\n", b"\xff", b"\xc3", b" ", b"\xb0", bytes([text[at] | 128])])
    return bytes(text[:r.randrange(1, len(text) + 1)] if r.random() < .3 else text)


if __name__ == "__main__":  # SEED BODIES: writes them for Decode.java
    r = random.Random(int(sys.argv[1]))
    for n in range(int(sys.argv[2])):
        if n % 6 == 0: senders = [Sender(r, ["acme", "ténant", "t" * 16, "t" * 17, "t" * 130], lambda r: 1800000000 + r.randrange(-99, 99) * r.choice([1, 1, 1, 10 ** 7]), 1) for _ in range(r.choice([1, 1, 1, 3]))]
        lines, text = body(r, [r.choice(senders).event() for _ in range(r.choice([1, 2, 5, 30, 30, 300]))])
        for each in [text] + [damage(r, text) for _ in range(8 if len(text) < 9000 else 0)]:
            sys.stdout.buffer.write(struct.pack(">?i", lines, len(each)) + each)
