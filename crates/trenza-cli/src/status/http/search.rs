//! Finds vehicles by their names as people say them: `Ambulance 4` is `ambulance-004`.

pub struct Search {
    text: String,
    words: Vec<String>,
}

/// The runs of letters and of digits in lower case, without leading zeros.
fn split_words(text: &str) -> Vec<String> {
    let characters = Vec::from_iter(text.to_lowercase().chars());
    let runs = characters.chunk_by(|left, right| {
        (left.is_alphabetic(), left.is_numeric()) == (right.is_alphabetic(), right.is_numeric())
    });
    let words = runs.filter(|run| run[0].is_alphanumeric()).map(|run| {
        let zero_count = run
            .iter()
            .take_while(|character| **character == '0')
            .count();
        String::from_iter(&run[zero_count.min(run.len() - 1)..])
    });
    words.collect()
}

impl Search {
    pub fn new(text: &str) -> Self {
        Self {
            text: text.trim().to_lowercase(),
            words: split_words(text),
        }
    }

    /// Whether `name` has all words in their order. A number matches only as a whole.
    fn matches_words(&self, name: &str) -> bool {
        let mut name_words = split_words(name).into_iter();
        self.words
            .iter()
            .all(|word| match word.starts_with(char::is_numeric) {
                true => name_words.any(|other| other == *word),
                false => name_words.any(|other| other.contains(word)),
            })
    }

    /// The `items` whose names have the words. If there is none, those that contain the text, as
    /// while a number is being typed.
    pub fn select_matches<T>(
        &self,
        items: impl Iterator<Item = T> + Clone,
        get_name: impl Fn(&T) -> &str,
    ) -> Vec<T> {
        let matches = match self.words.is_empty() {
            true => Vec::new(),
            false => Vec::from_iter(
                items
                    .clone()
                    .filter(|item| self.matches_words(get_name(item))),
            ),
        };
        match matches.is_empty() {
            true => Vec::from_iter(
                items.filter(|item| get_name(item).to_lowercase().contains(&self.text)),
            ),
            false => matches,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_matches_as_a_whole_in_any_spelling() {
        let names = ["ambulance-004", "ambulance-014", "ambulance-040", "Van4"];
        for (text, expected) in [
            ("Ambulance 4", &names[..1]),
            ("amb4", &names[..1]),
            ("CE-014", &names[1..2]),
            ("ambulance-0", &names[..3]),
            ("van 04", &names[3..]),
            (" ", &names[..]),
            ("ambulance 5", &[]),
            ("<", &[]),
        ] {
            assert_eq!(
                Search::new(text).select_matches(names.into_iter(), |name| name),
                expected,
                "{text}"
            );
        }
    }
}
