//! A matching engine that writes to `rootbook stream`.

use std::{process::Stdio, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use rootbook_checker::record::{Abandoned, Command, Ending, Event, Purpose, Submit, Way};
use rootbook_workload::Books;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use super::{
    batch::Batch,
    commands, files,
    run::{Run, pause, rfc3339},
};

const KILL_MS: u64 = 60;
const LIMIT_MS: u64 = 300_000;
const PIECES: usize = 16;

/// What follows the sound batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    Overdraft,
    WrongCount,
    NoClose,
    Nothing,
}

impl Stop {
    pub const ALL: [Self; 4] = [Self::Overdraft, Self::WrongCount, Self::NoClose, Self::Nothing];
}

/// Kills the command at some byte of `sound`, and starts it again as the manual says. Neither batch
/// of `tail` may ever be saved. Gives the number of batches that it called saved.
pub async fn run(
    run: &Run,
    random: &mut Rng,
    sound: &[Submit],
    stop: Stop,
    tail: [Batch; 2],
) -> Result<usize> {
    let books = &run.books;
    let texts: Vec<_> =
        sound.iter().map(|batch| unclosed(books, batch) + &close(books, batch, 0)).collect();
    let id_of =
        |count: usize| sound[..count].last().map_or(sound[0].after.unwrap_or(0), |batch| batch.id);

    let closed = random.usize(..sound.len());
    let cut = &texts[closed].as_bytes()[..random.usize(..texts[closed].len() - 2)];
    let input = [texts[..closed].concat().as_bytes(), cut].concat();
    let purpose = Purpose::Stream { after: id_of(0), last_id: id_of(closed), exit: None };
    let saved = stream(run, purpose, &input, Some(random.u64(..KILL_MS))).await?.min(sound.len());

    let [faulty, last] = tail.map(|batch| Submit {
        way: Way::Pipe,
        closed_at: Some(run.now()),
        is_faulty: true,
        follows_rejected: true,
        ..batch.begin(run)
    });
    let mut input = texts[saved..].concat();
    match stop {
        Stop::Nothing => {}
        Stop::NoClose => {
            input += &unclosed(books, &faulty);
            let Submit { id, span, .. } = faulty;
            let abandoned = Abandoned { id, ending: Ending::EndOfPipe, span, status: None };
            run.tell(Event::Abandoned(abandoned));
        }
        Stop::Overdraft | Stop::WrongCount => {
            input += &(unclosed(books, &faulty)
                + &close(books, &faulty, (stop == Stop::WrongCount).into()));
            input += &(unclosed(books, &last) + &close(books, &last, 0));
            run.tell(Event::Submit(faulty));
            run.tell(Event::Submit(last));
        }
    }
    let exit = Some((stop != Stop::Nothing).into());
    let purpose = Purpose::Stream { after: id_of(saved), last_id: id_of(sound.len()), exit };
    Ok(saved + stream(run, purpose, input.as_bytes(), None).await?)
}

/// Ends the input, or else kills the command that long after writing it. Counts the `saved` lines.
async fn stream(run: &Run, purpose: Purpose, input: &[u8], kill_ms: Option<u64>) -> Result<usize> {
    let began = run.now();
    let mut command = commands::command_line(run, purpose);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut child = command.kill_on_drop(true).spawn()?;
    let mut stdin = child.stdin.take().expect("it is piped");
    // In pieces, so that faults find the command with a batch open.
    for piece in input.chunks(input.len() / PIECES + 1) {
        pause(run.options.period_ms / 2 / PIECES as u64).await;
        // It may stop before it has read everything.
        let _ = stdin.write_all(piece).await;
    }
    if let Some(kill_ms) = kill_ms {
        pause(kill_ms).await;
    } else {
        drop(stdin);
        let _ = timeout(Duration::from_millis(LIMIT_MS), child.wait()).await;
    }
    child.start_kill()?;
    let exit = child.wait().await?.code();
    let mut output = String::new();
    child.stdout.take().expect("it is piped").read_to_string(&mut output).await?;
    let saved = output.matches(r#""outcome":"saved""#).count();
    run.tell(Event::Command(Command { purpose, span: run.since(began), exit, output }));
    Ok(saved)
}

fn unclosed(books: &Books, batch: &Submit) -> String {
    format!("{{\"open\":{}}}\n{}", batch.id, files::json_lines(books, &batch.rows.batch(books)))
}

fn close(books: &Books, batch: &Submit, miscount: usize) -> String {
    let (id, rows, time) =
        (batch.id, batch.rows.batch(books).rows.len() + miscount, rfc3339(batch.latest_ms));
    format!("{{\"close\":{id},\"rows\":{rows},\"closed_at\":\"{time}\"}}\n")
}
