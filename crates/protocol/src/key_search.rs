//! Matches workload keys by substring.

/// Matches the keys that contain a text in any letter case, in time linear in the key's length.
pub struct KeySearch {
    text: String,
    buffer: String,
}

/// Upper case has one form of each letter, whereas the lower case of `Σ` depends on its position.
fn convert_to_uppercase(text: &str, output: &mut String) {
    output.clear();
    if text.is_ascii() {
        output.push_str(text);
        output.make_ascii_uppercase();
    } else {
        output.extend(text.chars().flat_map(char::to_uppercase));
    }
}

impl KeySearch {
    pub fn new(text: &str) -> Self {
        Self { text: text.to_uppercase(), buffer: String::new() }
    }

    pub fn matches_key(&mut self, key: &str) -> bool {
        self.text.is_empty() || {
            convert_to_uppercase(key, &mut self.buffer);
            self.buffer.contains(&self.text)
        }
    }
}
