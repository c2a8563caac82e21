//! The titled rule above each part of the screen.

use ratatui::prelude::*;
use ratatui::widgets::{Block, Borders};

pub fn panel(title: &str) -> Block<'static> {
    Block::new()
        .borders(Borders::TOP)
        .border_style(Color::DarkGray)
        .title(format!("{title} ").reset().bold())
}
