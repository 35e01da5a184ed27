//! The differences between two JSON values.

use serde_json::Value;

use crate::StateChange;

pub fn list_changes(before: &Value, after: &Value) -> Vec<StateChange> {
    let mut changes = Vec::new();
    append_changes("", Some(before), Some(after), &mut changes);
    changes
}

fn append_changes(
    path: &str,
    before: Option<&Value>,
    after: Option<&Value>,
    changes: &mut Vec<StateChange>,
) {
    match (before, after) {
        _ if before == after => {}
        (Some(Value::Object(before)), Some(Value::Object(after))) => {
            for name in before.keys().chain(after.keys().filter(|name| !before.contains_key(*name)))
            {
                if before.get(name) != after.get(name) {
                    let path = format!("{path}/{}", name.replace('~', "~0").replace('/', "~1"));
                    append_changes(&path, before.get(name), after.get(name), changes);
                }
            }
        }
        // Ignoring the common suffix makes an insertion or a removal one change.
        (Some(Value::Array(before)), Some(Value::Array(after))) => {
            let pairs = before.iter().rev().zip(after.iter().rev());
            let suffix_length = pairs.take_while(|(before, after)| before == after).count();
            let [before, after] =
                [before, after].map(|array| &array[..array.len() - suffix_length]);
            for index in 0..before.len().max(after.len()) {
                if before.get(index) != after.get(index) {
                    append_changes(
                        &format!("{path}/{index}"),
                        before.get(index),
                        after.get(index),
                        changes,
                    );
                }
            }
        }
        _ => changes.push(StateChange {
            path: path.into(),
            before: before.cloned(),
            after: after.cloned(),
        }),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn reports_changed_added_and_removed_values() {
        let before = json!({"a": {"x/y": 1, "same": 2}, "list": [1, 2, 3], "old": null});
        let after = json!({"a": {"x/y": 5, "same": 2}, "list": [1, 3], "new": true});
        let expected = json!([
            {"path": "/a/x~1y", "before": 1, "after": 5},
            {"path": "/list/1", "before": 2},
            {"path": "/old", "before": null},
            {"path": "/new", "after": true},
        ]);
        assert_eq!(json!(list_changes(&before, &after)), expected);
    }
}
