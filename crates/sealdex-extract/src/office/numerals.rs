//! Writes list numbers in the formats of `ST_NumberFormat` (ECMA-376, 17.18.59).

const CARDINALS: &str = "One Two Three Four Five Six Seven Eight Nine Ten Eleven Twelve Thirteen \
    Fourteen Fifteen Sixteen Seventeen Eighteen Nineteen";
const ORDINALS: &str = "First Second Third Fourth Fifth Sixth Seventh Eighth Ninth Tenth Eleventh \
    Twelfth Thirteenth Fourteenth Fifteenth Sixteenth Seventeenth Eighteenth Nineteenth";
/// The stems of 20 to 90.
const TENS: [&str; 8] = ["Twent", "Thirt", "Fort", "Fift", "Sixt", "Sevent", "Eight", "Ninet"];
const LATIN_LETTERS: &str = "abcdefghijklmnopqrstuvwxyz";
const RUSSIAN_LETTERS: &str = "абвгдежзиклмнопрстуфхцчшщыэюя";
const HAN_DIGITS: &str = "〇一二三四五六七八九";
const KOREAN_DIGITS: &str = "영일이삼사오육칠팔구";
const HEBREW_LETTERS: &str = "אבגדהוזחטיכלמנסעפצקרשת";
const ROMAN_NUMERALS: [(u32, &str); 13] = [
    (1000, "m"),
    (900, "cm"),
    (500, "d"),
    (400, "cd"),
    (100, "c"),
    (90, "xc"),
    (50, "l"),
    (40, "xl"),
    (10, "x"),
    (9, "ix"),
    (5, "v"),
    (4, "iv"),
    (1, "i"),
];

/// Returns `None` if `format` is unknown, or `number` is outside the range that is implemented.
pub(super) fn format_number(number: u32, format: &str) -> Option<String> {
    let select_symbol = |symbols: &str| symbols.chars().nth(number as usize - 1).map(String::from);
    Some(match format {
        "none" | "bullet" => String::new(),
        "decimalZero" => format!("{number:02}"),
        // The analyzer normalizes enclosed and fullwidth digits.
        "" | "numberInDash" => number.to_string(),
        _ if format.starts_with("decimal") => number.to_string(),
        "hex" => format!("{number:X}"),
        "chicago" => "*".to_owned(),
        "hindiNumbers" => format_digits(number, "०१२३४५६७८९"),
        "thaiNumbers" => format_digits(number, "๐๑๒๓๔๕๖๗๘๙"),
        "koreanDigital" => format_digits(number, KOREAN_DIGITS),
        "ideographDigital" | "japaneseDigitalTenThousand" | "taiwaneseDigital" => {
            format_digits(number, HAN_DIGITS)
        }
        _ if !(1..4000).contains(&number) => number.to_string(),
        "ordinal" => match (number / 10 % 10, number % 10) {
            (1, _) | (_, 0 | 4..) => format!("{number}th"),
            (_, digit) => format!("{number}{}", ["st", "nd", "rd"][digit as usize - 1]),
        },
        "cardinalText" => format_words(number, false),
        "ordinalText" => format_words(number, true),
        "lowerRoman" => format_roman(number),
        "upperRoman" => format_roman(number).to_uppercase(),
        "lowerLetter" => repeat_letter(number, LATIN_LETTERS),
        "upperLetter" => repeat_letter(number, LATIN_LETTERS).to_uppercase(),
        // In OpenDocument, `ab` can follow `aa`.
        "lowerLetterSequence" => format_sequence(number),
        "upperLetterSequence" => format_sequence(number).to_uppercase(),
        "russianLower" => repeat_letter(number, RUSSIAN_LETTERS),
        "russianUpper" => repeat_letter(number, RUSSIAN_LETTERS).to_uppercase(),
        "chineseCounting" | "taiwaneseCounting" if number >= 100 => {
            format_digits(number, HAN_DIGITS)
        }
        "chineseCounting"
        | "taiwaneseCounting"
        | "chineseCountingThousand"
        | "taiwaneseCountingThousand" => {
            let text = format_counting(number, "零一二三四五六七八九十百千", true);
            text.strip_prefix('一').filter(|_| (10..20).contains(&number)).unwrap_or(&text).into()
        }
        "chineseLegalSimplified" => format_counting(number, "零壹贰叁肆伍陆柒捌玖拾佰仟", true),
        "ideographLegalTraditional" => format_counting(number, "零壹貳參肆伍陸柒捌玖拾佰仟", true),
        "japaneseCounting" => format_counting(number, "〇一二三四五六七八九十百千", false),
        "koreanCounting" => format_counting(number, "영일이삼사오육칠팔구십백천", false),
        "japaneseLegal" => select_symbol("壱弐参四伍六七八九")?,
        "ideographEnclosedCircle" => select_symbol("一二三四五六七八九十")?,
        "ideographTraditional" => select_symbol("甲乙丙丁戊己庚辛壬癸")?,
        "ideographZodiac" => select_symbol("子丑寅卯辰巳午未申酉戌亥")?,
        "aiueo" | "aiueoFullWidth" => select_symbol(
            "アイウエオカキクケコサシスセソタチツテトナニヌネノハヒフヘホマミムメモヤユヨラリルレロワヲン",
        )?,
        "iroha" | "irohaFullWidth" => select_symbol(
            "イロハニホヘトチリヌルヲワカヨタレソツネナラムウヰノオクヤマケフコエテアサキユメミシヱヒモセスン",
        )?,
        "ganada" => select_symbol("가나다라마바사아자차카타파하")?,
        "chosung" => select_symbol("ㄱㄴㄷㄹㅁㅂㅅㅇㅈㅊㅋㅌㅍㅎ")?,
        "hebrew1" => format_hebrew(number)?,
        "hebrew2" => select_symbol(HEBREW_LETTERS)?,
        "arabicAlpha" => select_symbol("أبتثجحخدذرزسشصضطظعغفقكلمنهوي")?,
        "arabicAbjad" => select_symbol("أبجدهوزحطيكلمنسعفصقرشتثخذضظغ")?,
        "thaiLetters" => select_symbol("กขคงจฉชซฌญฎฏฐฑฒณดตถทธนบปผฝพฟภมยรลวศษสหฬอฮ")?,
        _ => return None,
    })
}

/// Whether `format` depends on the language of its text. Only English is implemented.
pub(super) fn is_language_dependent(format: &str) -> bool {
    matches!(format, "ordinal" | "cardinalText" | "ordinalText")
}

/// Converts the `style:num-format` of OpenDocument. An unknown one is returned as it is.
pub(super) fn convert_open_document_format(format: &str, repeats_letters: bool) -> &str {
    let prefixes = [
        ("01", "decimalZero"),
        ("１", "decimal"),
        ("①", "decimal"),
        ("一, 二", "chineseCountingThousand"),
        ("壹, 贰", "chineseLegalSimplified"),
        ("壹, 貳", "ideographLegalTraditional"),
        ("甲", "ideographTraditional"),
        ("子", "ideographZodiac"),
        ("ア", "aiueo"),
        ("ｱ", "aiueo"),
        ("イ", "iroha"),
        ("ｲ", "iroha"),
        ("일", "koreanCounting"),
        ("가", "ganada"),
        ("ㄱ", "chosung"),
        ("א, י", "hebrew1"),
        ("א, ב", "hebrew2"),
        ("أ, ب, ت", "arabicAlpha"),
        ("أ, ب, ج", "arabicAbjad"),
    ];
    match format {
        "" => "none",
        "1" => "decimal",
        "a" if repeats_letters => "lowerLetter",
        "A" if repeats_letters => "upperLetter",
        "a" => "lowerLetterSequence",
        "A" => "upperLetterSequence",
        "i" => "lowerRoman",
        "I" => "upperRoman",
        "1st" => "ordinal",
        "One" => "cardinalText",
        "First" => "ordinalText",
        _ if format.ends_with("(ru)") && format.starts_with(char::is_uppercase) => "russianUpper",
        _ if format.ends_with("(ru)") => "russianLower",
        _ => prefixes
            .iter()
            .find(|entry| format.starts_with(entry.0))
            .map_or(format, |entry| entry.1),
    }
}

/// Converts the `MSONFC` of a DOC ([MS-OSHARED], 2.2.1.3).
pub(super) fn convert_format_code(code: u8) -> &'static str {
    const FORMATS: &str = "decimal upperRoman lowerRoman upperLetter lowerLetter ordinal \
        cardinalText ordinalText hex chicago ideographDigital japaneseCounting aiueo iroha decimal \
        decimal japaneseLegal japaneseDigitalTenThousand decimal decimal aiueo iroha decimalZero \
        bullet ganada chosung decimal decimal decimal ideographEnclosedCircle ideographTraditional \
        ideographZodiac ideographZodiacTraditional taiwaneseCounting ideographLegalTraditional \
        taiwaneseCountingThousand taiwaneseDigital chineseCounting chineseLegalSimplified \
        chineseCountingThousand decimal koreanDigital koreanCounting koreanLegal koreanDigital2 \
        hebrew1 arabicAlpha hebrew2 arabicAbjad hindiVowels hindiConsonants hindiNumbers \
        hindiCounting thaiLetters thaiNumbers thaiCounting vietnameseCounting numberInDash \
        russianLower russianUpper";
    FORMATS.split(' ').nth(code.into()).unwrap_or(if code == u8::MAX { "none" } else { "unknown" })
}

fn format_digits(number: u32, digits: &str) -> String {
    let text = number.to_string();
    text.bytes().filter_map(|digit| digits.chars().nth((digit - b'0').into())).collect()
}

/// `symbols` are the digits, followed by those for 10, 100 and 1,000. With `is_explicit`, a
/// multiplier of one is written, and so is a zero between other digits.
fn format_counting(number: u32, symbols: &str, is_explicit: bool) -> String {
    let symbols = Vec::from_iter(symbols.chars());
    let mut text = String::new();
    let mut has_gap = false;
    for exponent in (0..=number.ilog10()).rev() {
        let digit = (number / 10_u32.pow(exponent) % 10) as usize;
        if digit != 0 {
            text.extend((has_gap && is_explicit).then_some(symbols[0]));
            text.extend((digit > 1 || exponent == 0 || is_explicit).then_some(symbols[digit]));
            text.extend((exponent > 0).then_some(symbols[9 + exponent as usize]));
        }
        has_gap = digit == 0;
    }
    text
}

fn format_words(number: u32, is_ordinal: bool) -> String {
    let (head, remainder, suffixes) = match number {
        ..20 => {
            let mut words = if is_ordinal { ORDINALS } else { CARDINALS }.split(' ');
            return words.nth(number as usize - 1).unwrap_or_default().to_owned();
        }
        20..100 => (TENS[number as usize / 10 - 2].to_owned(), number % 10, ["y", "ieth", "y-"]),
        100..1000 => {
            (format_words(number / 100, false) + " Hundred", number % 100, ["", "th", " "])
        }
        _ => (format_words(number / 1000, false) + " Thousand", number % 1000, ["", "th", " "]),
    };
    match remainder {
        0 => head + suffixes[usize::from(is_ordinal)],
        _ => head + suffixes[2] + &format_words(remainder, is_ordinal),
    }
}

fn format_hebrew(number: u32) -> Option<String> {
    // 15 and 16 are written as 9 + 6 and 9 + 7.
    let (tens, units) = match number % 100 {
        value @ (15 | 16) => (9, value - 9),
        value => (if value < 10 { 0 } else { 9 + value / 10 }, value % 10),
    };
    let hundreds = if number < 100 { 0 } else { 18 + number / 100 };
    let positions = [hundreds, tens, units].into_iter().filter(|&position| position > 0);
    positions.map(|position| HEBREW_LETTERS.chars().nth(position as usize - 1)).collect()
}

fn format_roman(mut number: u32) -> String {
    let mut text = String::new();
    for (value, numeral) in ROMAN_NUMERALS {
        text += &numeral.repeat((number / value) as usize);
        number %= value;
    }
    text
}

/// After `z` come `aa` and `bb`.
fn repeat_letter(number: u32, alphabet: &str) -> String {
    let (index, length) = (number as usize - 1, alphabet.chars().count());
    String::from_iter(alphabet.chars().nth(index % length)).repeat(index / length + 1)
}

fn format_sequence(number: u32) -> String {
    match number.checked_sub(1) {
        Some(index) => format_sequence(index / 26) + &repeat_letter(index % 26 + 1, LATIN_LETTERS),
        None => String::new(),
    }
}
