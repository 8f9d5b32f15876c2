//! Holds the manual to the code, and generates the lists in `docs/reference.md`.
//!
//! The lists come from what the built command prints, so they cover the test tools' subcommands
//! too. With `UPDATE_REFERENCE=1` the page is rewritten instead of compared.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rootbook_rpc::Route;

use crate::shell::Shell;

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn page(name: &str) -> String {
    fs::read_to_string(repository().join("docs").join(name)).unwrap()
}

#[test]
fn the_reference_is_what_the_code_makes() {
    let shell = Shell::with_cluster("--provers 1 --relays 1 --keepers 1 --auditors 1");
    let old = page("reference.md");
    let mut new = old.clone();
    for (name, list) in [
        ("commands", commands(&shell)),
        ("settings", settings(&shell)),
        ("routes", Route::table().to_string()),
    ] {
        let marker = format!("<!-- generated {name} -->\n");
        let start = new.find(&marker).unwrap() + marker.len();
        let end = start + new[start..].find("<!-- end -->").unwrap();
        new.replace_range(start..end, &format!("\n{}\n\n", list.trim()));
    }
    if std::env::var_os("UPDATE_REFERENCE").is_some() {
        return fs::write(repository().join("docs/reference.md"), new).unwrap();
    }
    let difference = old.lines().zip(new.lines()).find(|(old, new)| old != new);
    assert!(old == new, "run this test with UPDATE_REFERENCE=1: {difference:#?}");
}

/// The entries under each heading of a help page, as a name and its unwrapped description.
fn sections(help: &str) -> Vec<(&str, Vec<(&str, String)>)> {
    let mut sections: Vec<(_, Vec<(_, String)>)> = Vec::new();
    for line in help.lines().skip_while(|line| !line.starts_with("Usage:")) {
        let text = line.trim();
        if let Some(heading) = line.strip_suffix(':').filter(|_| text == line) {
            sections.push((heading, Vec::new()));
        } else if let Some((_, entries)) = sections.last_mut().filter(|_| line.starts_with("  ")) {
            let indent = line.len() - line.trim_start().len();
            if indent == 2 || (indent == 6 && text.starts_with("--")) {
                let (name, description) = text.split_once("  ").unwrap_or((text, ""));
                entries.push((name, description.trim().to_owned()));
            } else {
                entries.last_mut().unwrap().1 += &format!(" {text}");
            }
        }
    }
    sections
}

fn commands(shell: &Shell) -> String {
    let help = shell.run("--help").succeeds();
    let groups = sections(&help).into_iter().filter(|(heading, _)| *heading != "Options");
    let group = |(heading, entries): (&str, Vec<(&str, String)>)| {
        let lines = entries.iter().map(|(name, about)| command(shell, name, about));
        format!("### {heading}\n\n{}\n", String::from_iter(lines))
    };
    groups.map(group).collect()
}

/// One line for the command, or one for each of its subcommands. Flags are left to `--help`.
fn command(shell: &Shell, name: &str, about: &str) -> String {
    let help = shell.run(&format!("{name} -h")).succeeds();
    let mut synopsis = name.to_owned();
    let mut subcommands = String::new();
    for (heading, entries) in sections(&help) {
        for (entry, description) in entries {
            match heading {
                "Commands" if entry != "help" => {
                    subcommands += &command(shell, &format!("{name} {entry}"), &description)
                }
                "Arguments" => {
                    synopsis +=
                        &format!(" {}", entry.replace("...>...", "...").replace(['<', '>'], ""))
                }
                _ => {}
            }
        }
    }
    if !subcommands.is_empty() {
        return subcommands;
    }
    let summary = about.split(". ").next().unwrap();
    format!("- `{synopsis}`: {summary}.\n")
}

/// Each table of defaults once, after all the places where roles have it.
fn settings(shell: &Shell) -> String {
    let mut places = BTreeMap::<String, Vec<(String, &str)>>::new();
    for role in ["ledger", "prover", "relay", "keeper", "auditor"] {
        let printed = shell.run(&format!("node c/{role}-1 --settings")).succeeds();
        for table in printed.trim().split("\n\n") {
            let (heading, values) = table.split_once('\n').unwrap_or((table, ""));
            let depends_on_machine = |line: &&str| {
                let names = ["memory_mib ", "public_address ", "unpack_bytes "];
                names.iter().any(|name| line.starts_with(name))
            };
            let values = values.lines().filter(|line| !depends_on_machine(line));
            let values = Vec::from_iter(values.map(|it| format!("`{}`", it.replace(" = ", "="))));
            places.entry(values.join(" ")).or_default().push((heading.to_owned(), role));
        }
    }
    let line = |(values, places): (String, Vec<(String, &str)>)| {
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        places.into_iter().for_each(|(table, role)| roles.entry(table).or_default().push(role));
        let named = roles.iter().map(|(table, roles)| format!("`{table}` ({})", roles.join(", ")));
        format!("- {}: {values}\n", Vec::from_iter(named).join(", "))
    };
    let mut lines = Vec::from_iter(places.into_iter().map(line));
    lines.sort();
    lines.concat()
}

#[test]
fn the_runbook_says_what_to_do_about_every_alert() {
    let (rules, guide) = (Shell::new().run("monitor --print rules").succeeds(), page("runbook.md"));
    let alerts = Vec::from_iter(rules.lines().filter_map(|it| it.split("alert: Rootbook").nth(1)));
    assert!(!alerts.is_empty());
    for alert in alerts {
        assert!(guide.contains(&format!("`{alert}`")), "the guide lacks {alert}");
    }
}

#[test]
fn the_design_page_names_files_and_functions_that_exist() {
    let design = page("design.md");
    let (_, walks) = design.split_once("## The way of one batch").unwrap();
    let parts = Vec::from_iter(walks.split('`'));
    let mut functions = 0;
    for mention in parts[1..].windows(3).step_by(2).filter(|it| it[2].contains("/src/")) {
        let path = repository().join("crates").join(mention[2]);
        assert!(fs::metadata(&path).is_ok(), "there is no {}", mention[2]);
        if mention[1] == " in " {
            let (name, code) =
                (mention[0].rsplit(':').next().unwrap(), fs::read_to_string(path).unwrap());
            let is_there = ['(', '<'].iter().any(|next| code.contains(&format!("fn {name}{next}")));
            assert!(is_there, "there is no {}", mention.concat());
            functions += 1;
        }
    }
    assert!(functions > 0);
}

#[test]
fn every_link_in_markdown_leads_somewhere() {
    let files = markdown_files(&repository());
    assert!(!files.is_empty());
    let mut broken = Vec::new();
    for file in files {
        let text = prose(&file).join("\n");
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { file.clone() } else { file.with_file_name(path) };
            let has_anchor = || anchor.is_empty() || anchors(&target).iter().any(|it| it == anchor);
            if fs::metadata(&target).is_err() || !has_anchor() {
                broken.push(format!(
                    "{}: {link}",
                    file.strip_prefix(repository()).unwrap().display()
                ));
            }
        }
    }
    assert!(broken.is_empty(), "broken links:\n{}", broken.join("\n"));
}

fn markdown_files(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().to_string_lossy().into_owned();
        let is_built = name.starts_with('.') || ["target", "node_modules"].contains(&&*name);
        if entry.file_type().unwrap().is_dir() && !is_built {
            files.extend(markdown_files(&entry.path()));
        } else if name.ends_with(".md") {
            files.push(entry.path());
        }
    }
    files
}

/// The lines outside blocks of code.
fn prose(file: &Path) -> Vec<String> {
    let text = fs::read_to_string(file).unwrap();
    text.split("```").step_by(2).flat_map(str::lines).map(str::to_owned).collect()
}

/// As GitHub makes them from headings.
fn anchors(file: &Path) -> Vec<String> {
    let anchor = |heading: String| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.chars().filter(|it| it.is_alphanumeric() || ['-', '_'].contains(it)).collect()
    };
    prose(file).into_iter().filter(|line| line.starts_with('#')).map(anchor).collect()
}
