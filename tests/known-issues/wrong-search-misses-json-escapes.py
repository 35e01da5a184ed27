"""An input search finds a text that a JSON string has as escapes, including the escapes of a
quotation mark and a backslash, and whatever the record's other fields hold. Control: the escaped
characters are letters and slashes."""

import json
from urllib.parse import quote

from support.harness import Cluster, Result, run_check

# Each case is a search text and a record that must match it.
CONTROL_CASES = [
    ("müller", r'{"name":"M\u00fcller"}'),
    ("a/b", r'{"path":"a\/b"}'),
    ("diner", r'{"name":"\"Diner\""}'),
]
CASES = [
    ('Hotel "Adler"', json.dumps({"merchant": 'Hotel "Adler"'})),
    ('Bar "Luna"', r'{"merchant":"Bar \u0022Luna\u0022"}'),
    ("CORP\\alice", json.dumps({"operator": "CORP\\alice"})),
    # JSON.stringify writes this memo for a string that was truncated inside an emoji.
    ("müller", r'{"name":"M\u00fcller","memo":"thanks \ud83d"}'),
]


def check_search_escapes(is_control: bool) -> Result:
    with Cluster("--shards 2 --lanes 1") as cluster:
        cases, missed_texts = CONTROL_CASES if is_control else CASES, []
        for text, record in cases:
            offset = cluster.append("merchant", payload=record.encode())["offset"]
            lines = cluster.get_body(
                "merchant", f"/search?text={quote(text, safe='')}"
            ).splitlines()
            if offset not in [json.loads(line).get("offset") for line in lines]:
                missed_texts.append(text)
        return (
            not missed_texts,
            f"missed_count={len(missed_texts)} of {len(cases)}: {', '.join(missed_texts)}",
        )


run_check(check_search_escapes)
