//! The quoted strings of RFC 9651, in which a client can send an idempotency key.

/// Returns the content of `value` if all of it is one quoted string.
pub fn remove_quotes(value: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = value.strip_prefix(b"\"")?.strip_suffix(b"\"")?.iter().copied();
    let mut content = Vec::new();
    while let Some(byte) = bytes.next() {
        content.push(match byte {
            b'"' => return None,
            b'\\' => bytes.next().filter(needs_escape)?,
            _ => byte,
        });
    }
    Some(content)
}

pub fn add_quotes(content: &[u8]) -> Vec<u8> {
    let mut value = vec![b'"'];
    for byte in content {
        value.extend(needs_escape(byte).then_some(b'\\'));
        value.push(*byte);
    }
    value.push(b'"');
    value
}

fn needs_escape(byte: &u8) -> bool {
    matches!(byte, b'"' | b'\\')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unquotes_exactly_what_quoting_produces() {
        for content in ["p1", "", r#"a"b\c"#, r#""p1""#].map(str::as_bytes) {
            assert_eq!(remove_quotes(&add_quotes(content)).as_deref(), Some(content));
        }
        for value in ["p1", "\"", "\"p1", r#""a"b""#, r#""a\""#, r#""a\b""#] {
            assert_eq!(remove_quotes(value.as_bytes()), None, "{value}");
        }
    }
}
