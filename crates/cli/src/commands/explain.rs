//! `tailfold explain`: shows each input of a period, its outputs and its effect on the state.

use serde_json::value::RawValue;
use tailfold_audit::{Auditor, CauseReport, EffectReport, ExplainedInput, Explanation, Output};
use tailfold_protocol::origin::InputOrigin;
use tailfold_runtime::{Runtime, RuntimeConfig};

use crate::{
    connection::ClusterArguments,
    output::{OutputArguments, escape_controls, format_payload},
    period::PeriodArguments,
    progress::create_spinner,
};

#[derive(clap::Args)]
#[command(
    after_help = "Example: tailfold explain ledger 4711 --from '2026-12-03 10:30' --to '2026-12-03 10:31' --timezone UTC"
)]
pub struct Arguments {
    app: String,
    key: String,
    #[command(flatten)]
    period: PeriodArguments,
    /// The most inputs to explain
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { app, key, limit, .. } = &arguments;
    let period = arguments.period.parse_period()?;
    let client = arguments.cluster.connect_client().await?;
    let spinner = create_spinner("Replaying");
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
    let mut explanation = auditor.explain_period(&client, app, key, period, *limit).await?;
    // The log nodes refuse the receivers that the token does not cover.
    auditor.follow_messages(&client, (app, key), &mut explanation, |_, _| true).await?;
    drop(spinner);
    arguments.output.print_result(&explanation, format_explanation)
}

fn format_explanation(explanation: &Explanation) -> String {
    let Explanation { to_offset, next_offset, inputs, .. } = explanation;
    let mut paragraphs: Vec<_> = inputs.iter().map(format_input).collect();
    if next_offset < to_offset {
        let end = explanation.to_time.map_or(to_offset.to_string(), |time| time.to_string());
        paragraphs.push(format!(
            "The period has more inputs. Continue with --from {next_offset} --to {end}."
        ));
    } else if inputs.is_empty() {
        let end =
            explanation.to_time.map_or(format!("offset {to_offset}"), |time| time.to_string());
        paragraphs.push(format!("The period has no inputs. Its state is the one at {end}."));
    }
    if let count @ 1.. = explanation.unfired_timer_count {
        paragraphs.push(format!(
            "The period lacks {count} timers that were due by its end and had not fired."
        ));
    }
    if let count @ 1.. = explanation.unfollowed_message_count {
        paragraphs.push(format!(
            "{count} messages were not followed to their receivers. Explain a shorter period."
        ));
    }
    paragraphs.join("\n\n")
}

fn format_input(input: &ExplainedInput) -> String {
    let heading = format!("input {} at {}", input.offset, input.timestamp);
    let timer_heading = format!("timer before input {}", input.offset);
    let timers = input.timers.iter().map(|timer| format_transaction(&timer_heading, timer));
    let omission = (input.omitted_timer_count > 0).then(|| {
        format!("{} more timers fired before input {}.", input.omitted_timer_count, input.offset)
    });
    let last_paragraphs = match input.is_closing_timer {
        true => [Some(format_transaction(&timer_heading, input)), omission],
        false => [omission, Some(format_transaction(&heading, input))],
    };
    Vec::from_iter(timers.chain(last_paragraphs.into_iter().flatten())).join("\n\n")
}

fn format_transaction(heading: &str, input: &ExplainedInput) -> String {
    let mut lines = vec![format!(
        "{heading}, deployment {} (module {:.16})",
        input.deployment, input.module_hash
    )];
    let mut add_line =
        |label: &str, text: &str| lines.push(format!("  {label:9}{}", escape_controls(text)));
    for migration in &input.migrations {
        let verdict = migration
            .failure
            .as_ref()
            .map_or("succeeded".into(), |reason| format!("failed: {reason}"));
        add_line(
            "upgrade",
            &format!("the migration to deployment {} {verdict}", migration.deployment),
        );
    }
    if !input.author.is_empty() {
        add_line("token", &input.author.to_string());
    }
    if let Some(InputOrigin::Redrive { original_offset }) = input.origin {
        add_line("origin", &format!("a redrive of input {original_offset}"));
    }
    if let Some(cause) = &input.cause {
        let note = if input.is_cancelled {
            "; ignored, because it has fired, or was cancelled or replaced since"
        } else {
            ""
        };
        add_line("cause", &format!("{cause}{note}"));
    }
    if let Some(time) = input.handler_time {
        add_line("time", &time.to_string());
    }
    if let Some(time) = input.imported_at {
        add_line(
            "import",
            &format!(
                "imported at {time}; its outputs are withheld from subscribers, and its messages are not delivered"
            ),
        );
    }
    if let Some(time) = input.restored_time {
        add_line(
            "restore",
            &format!(
                "saved during the pause of a cluster that was restored to {time}, so it precedes the timers that became due after that time"
            ),
        );
    }
    if matches!(input.cause, None | Some(CauseReport::Message { .. })) {
        add_line("data", &format_payload(&input.data.0));
    }
    for lookup in &input.lookups {
        add_line("lookup", &lookup.to_string());
    }
    for output in &input.outputs {
        match output {
            Output::Data(payload) => add_line("output", &format_payload(&payload.0)),
            Output::Rejected { reason } => add_line("rejected", reason),
        }
    }
    for (label, effect) in input.effects.iter().map(format_effect) {
        add_line(label, &effect);
    }
    if let Some(detail) = &input.rejection_detail {
        add_line("detail", detail);
    }
    let format_value = |value: &Option<Box<RawValue>>| {
        value.as_ref().map_or("(absent)".into(), ToString::to_string)
    };
    match input.changes.as_deref() {
        None => add_line("change", "unknown: the module has no working `query`"),
        Some([]) => add_line("change", "none"),
        Some(changes) => changes.iter().for_each(|change| {
            let (before, after) = (format_value(&change.before), format_value(&change.after));
            add_line("change", &format!("{}: {before} -> {after}", change.path));
        }),
    }
    lines.join("\n")
}

/// Returns a label and a description.
pub fn format_effect(effect: &EffectReport) -> (&'static str, String) {
    match effect {
        EffectReport::SetTimer { timer_id, deadline } => {
            ("timer", format!("{} set for {deadline}", timer_id.0))
        }
        EffectReport::CancelTimer { timer_id } => ("timer", format!("{} cancelled", timer_id.0)),
        EffectReport::Send { app, key, data, received_as } => {
            let receipt = received_as
                .map(|offset| format!(", where it is input {offset}"))
                .unwrap_or_default();
            ("message", format!("to {app}/{key}{receipt}: {}", format_payload(&data.0)))
        }
    }
}
