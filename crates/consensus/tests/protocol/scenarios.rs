//! Runs the files in `tests/scenarios`. `UPDATE_GOLDENFILES=1` regenerates their expected output.
//!
//! Each command prints the writes and messages that it causes, unless it is in parentheses. A command
//! without nodes applies to all of them. Every scenario must also keep the model's invariants, unless
//! it restores a mark with `mark=image`.
//!
//! | Command | Effect |
//! |---|---|
//! | `group voters=N [nodes=N]` | Starts a new group |
//! | `campaign NODE`, `propose NODE`, `heartbeat NODE`, `compact NODE` | Calls the method of that name |
//! | `read NODE id=N`, `transfer LEADER NODE` | Requests a read barrier or a leadership transfer |
//! | `change LEADER NODE role=learner\|voter\|removed` | Proposes a membership |
//! | `promotable LEADER` | Prints whether each learner may get a vote |
//! | `send FROM TO` | Delivers the queued messages of one link |
//! | `deliver [NODES]` | Delivers messages among the nodes until none is left |
//! | `tick [NODES] count=N` | Ticks the nodes, and delivers the messages among them |
//! | `disconnect` | Drops every queued message, and ends every lease |
//! | `image [NODES]` | Captures a disk image |
//! | `stop NODE` | Stops cleanly; `issue_token NODE` then names the holders |
//! | `generation NODE number=N` | Restarts from a disk and a mark that release 0.1 left in that generation |
//! | `restart [NODES] [disk=image\|empty] [mark=none\|other_host\|image]` | Starts a new process |
//! | `force_confirm NODE`, `force_sole_voter NODE` | The operator's overrides |
//! | `status [NODES]` | Prints each replica's state and its completed read barrier |

use std::{error::Error, path::Path};

use goldenscript::{Command, Runner};
use tailfold_consensus::RaftNode;

use crate::{
    format::{format_id, format_status, take_trace_lines},
    group::{Group, MemberRole, issue_stop_token},
    host::{DiskSource, Host, MarkSource, get_node_id},
};

struct ScenarioRunner {
    group: Group,
    has_restored_mark: bool,
}

/// Returns the item of `choices` that the argument `key` names, or the first if it is absent.
fn parse_choice<T: Copy>(command: &Command, key: &str, choices: &[(&str, T)]) -> Result<T, String> {
    let name = find_argument(command, key).unwrap_or(choices[0].0);
    let choice = choices.iter().find(|(other, _)| *other == name);
    choice.map(|(_, value)| *value).ok_or_else(|| format!("unknown {key}={name}"))
}

fn find_argument<'a>(command: &'a Command, key: &str) -> Option<&'a str> {
    Some(&command.args.iter().find(|argument| argument.key.as_deref() == Some(key))?.value)
}

fn find_method(name: &str) -> Option<fn(&mut RaftNode)> {
    Some(match name {
        "campaign" => RaftNode::campaign,
        "heartbeat" => RaftNode::request_heartbeats,
        "compact" => |raft| raft.compact_log(raft.get_applied_index(), |_| 0),
        "stop" => RaftNode::begin_stop,
        "issue_token" => issue_stop_token,
        "force_confirm" => RaftNode::force_confirmation,
        "force_sole_voter" => |raft| raft.force_sole_voter().unwrap(),
        _ => return None,
    })
}

impl Runner for ScenarioRunner {
    fn run(&mut self, command: &Command) -> Result<String, Box<dyn Error>> {
        let group = &mut self.group;
        let parse_number = |key| find_argument(command, key).unwrap_or("0").parse::<usize>();
        let names = command.args.iter().filter(|argument| argument.key.is_none());
        let mut nodes: Vec<_> =
            names.map(|name| usize::from(name.value.as_bytes()[0] - b'a')).collect();
        if nodes.is_empty() {
            nodes.extend(0..group.hosts.len());
        }
        let mut lines = Vec::new();
        match (command.name.as_str(), &nodes[..]) {
            ("group", _) => {
                let voter_count = parse_number("voters")?;
                *group = Group::new(voter_count, voter_count.max(parse_number("nodes")?));
            }
            ("propose", &[leader]) => group.propose_entry(leader),
            ("read", &[leader]) => {
                let barrier_id = parse_number("id")? as u64;
                group.update_raft(leader, |raft| raft.request_read_barrier(barrier_id));
            }
            ("transfer", &[leader, target]) => {
                let target = group.get_raft(target).get_replica_id();
                group.update_raft(leader, |raft| raft.transfer_leadership(target));
            }
            ("change", &[leader, member]) => {
                use MemberRole::*;
                let roles = [("learner", Learner), ("voter", Voter), ("removed", Removed)];
                group.change_membership(leader, member, parse_choice(command, "role", &roles)?);
            }
            ("send", &[sender, recipient]) => group.deliver_link((sender, recipient)),
            ("deliver", _) => group.deliver_all(&nodes),
            ("tick", _) => (0..parse_number("count")?).for_each(|_| group.run_tick(&nodes)),
            ("disconnect", _) => {
                group.links.clear();
                for (node, peer) in
                    nodes.iter().flat_map(|node| nodes.iter().map(move |peer| (*node, *peer)))
                {
                    group.update_raft(node, |raft| raft.handle_disconnection(get_node_id(peer)));
                }
            }
            ("image", _) => {
                nodes.iter().for_each(|node| group.update_host(*node, Host::capture_image))
            }
            ("restart", _) => {
                use {
                    DiskSource::*,
                    MarkSource::{OtherHost, Rebooted, SameHost},
                };
                let disk = parse_choice(
                    command,
                    "disk",
                    &[("current", Current), ("image", Image), ("empty", Empty)],
                )?;
                let marks = [
                    ("kept", SameHost),
                    ("none", Rebooted),
                    ("other_host", OtherHost),
                    ("image", MarkSource::Image),
                ];
                let mark = parse_choice(command, "mark", &marks)?;
                self.has_restored_mark |= mark == MarkSource::Image;
                nodes
                    .iter()
                    .for_each(|node| group.update_host(*node, |host| host.restart(disk, mark)));
            }
            ("generation", &[node]) => {
                let generation = parse_number("number")? as u64;
                group.update_host(node, |host| host.restart_in_generation(generation));
            }
            ("promotable", &[leader]) => {
                let raft = group.get_raft(leader);
                let learners = raft
                    .list_followers()
                    .filter(|follower| raft.get_membership().learners.contains(&follower.replica));
                lines.extend(learners.map(|learner| {
                    format!(
                        "{} promotable={}",
                        format_id(learner.replica),
                        learner.has_stored_membership
                    )
                }));
            }
            ("status", _) => nodes.iter().for_each(|node| {
                group.update_raft(*node, |raft| {
                    let barrier = raft.take_completed_barrier().map(|id| format!(" barrier={id}"));
                    lines.push(format_status(raft) + &barrier.unwrap_or_default());
                });
            }),
            (name, _) => {
                let method =
                    find_method(name).ok_or("unknown command, or wrong number of nodes")?;
                nodes.iter().for_each(|node| group.update_raft(*node, method));
            }
        }
        if (group.has_lost_committed_entry || group.has_two_leaders_in_term)
            && !self.has_restored_mark
        {
            return Err("a committed entry is lost, or a term has two leaders".into());
        }
        lines.extend(take_trace_lines(group));
        Ok(lines.join("\n"))
    }
}

#[test]
fn scenario_files_match_their_expected_output() -> std::io::Result<()> {
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scenarios").read_dir()? {
        let mut runner = ScenarioRunner { group: Group::new(0, 0), has_restored_mark: false };
        goldenscript::run(&mut runner, entry?.path())?;
    }
    Ok(())
}
