//! Files as spreadsheets and scripts save them.

use tailfold_fuzz::fuzz_parser;
use tailfold_table::{RowSet, build_rows};

const CLEAN: &str = "card,zip,rate,is_active,note\n\
    4111111111111111,01067,1.08,true,\"a, \"\"b\"\"\"\n\
    007,80331,-25,false,Zoë\n\
    12,10115,,,\n";

fn read_value(rows: &RowSet, key: &str) -> String {
    String::from_utf8(rows.find_value(key.as_bytes()).unwrap().into()).unwrap()
}

#[test]
fn a_column_has_one_type_and_identifiers_stay_text() {
    let rows = RowSet::parse(CLEAN.as_bytes(), None).unwrap();
    assert_eq!(
        ["4111111111111111", "007", "12"].map(|key| read_value(&rows, key)),
        [
            r#"{"card":"4111111111111111","zip":"01067","rate":1.08,"is_active":true,"note":"a, \"b\""}"#,
            r#"{"card":"007","zip":"80331","rate":-25,"is_active":false,"note":"Zoë"}"#,
            r#"{"card":"12","zip":"10115","rate":null,"is_active":null,"note":""}"#,
        ]
    );
    let rows =
        RowSet::parse(b"id,amex,code,small\na,378282246310005,12E3,1e-05", Some("id")).unwrap();
    assert_eq!(
        read_value(&rows, "a"),
        r#"{"id":"a","amex":"378282246310005","code":"12E3","small":1e-05}"#
    );
}

#[test]
fn each_way_to_save_a_file_gives_the_same_version() {
    let build_version =
        |file: &[u8]| build_rows(&RowSet::parse(file, Some("card")).unwrap()).unwrap();
    let replace_delimiter =
        |delimiter| CLEAN.replace(',', delimiter).replace(&format!("a{delimiter}"), "a,");
    let encode_utf16 = |text: String, to_bytes: fn(u16) -> [u8; 2]| -> Vec<u8> {
        format!("\u{feff}{text}").encode_utf16().flat_map(to_bytes).collect()
    };
    let texts = [
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', ",,\n"),
        CLEAN.trim_end().into(),
        format!("\n\n{}\n,,,,\n \n", CLEAN.replace('\n', "\n\n")),
        CLEAN.replace("true", " TRUE ").replace("007", "\"007\"").replace("zip", " zip"),
        replace_delimiter(";").replace("1.08", "1,08"),
        format!("sep=|\r\n{}", replace_delimiter("|")),
    ];
    let utf16 = [u16::to_le_bytes, u16::to_be_bytes]
        .map(|order| encode_utf16(replace_delimiter("\t"), order));
    for file in texts.map(Vec::from).into_iter().chain(utf16) {
        assert_eq!(
            build_version(&file),
            build_version(CLEAN.as_bytes()),
            "{}",
            file.escape_ascii()
        );
    }
}

#[test]
fn a_formatted_number_does_not_turn_its_column_into_text() {
    let read_cells = |delimiter: char, cells: [&str; 2]| {
        let file = "id,x\na,\"A\"\nb,\"B\"\n".replace(',', &delimiter.to_string());
        let file = file.replace('A', cells[0]).replace('B', cells[1]);
        let rows = RowSet::parse(file.as_bytes(), None).map_err(|error| error.to_string())?;
        let read_cell = |key| read_value(&rows, key)[r#"{"id":"a","x":"#.len()..].replace('}', "");
        Ok::<_, String>(["a", "b"].map(read_cell).join(" "))
    };
    for (delimiter, cells, expected) in [
        (',', ["0.5", "1,250.50"], "0.5 1250.50"),
        (',', ["-12,345,678.125", "1'250.5"], "-12345678.125 1250.5"),
        (';', ["1.250,5", "\u{2212}1\u{a0}250,5"], "1250.5 -1250.5"),
        (',', ["\u{2212}3", "7"], "-3 7"),
        (',', ["1,250", "3,500"], r#""1,250" "3,500""#),
        (',', ["1.2", "1.200.3"], r#""1.2" "1.200.3""#),
        (',', ["10.100.100.100", "host"], r#""10.100.100.100" "host""#),
    ] {
        assert_eq!(read_cells(delimiter, cells).unwrap(), expected);
    }
    for cell in ["1,250", "-1 250 000", "(3.5)", "(1,250.5)", "3-"] {
        let message = read_cells(',', ["7", cell]).unwrap_err();
        assert!(message.starts_with("line 3: column \"x\": expected a number"), "{message}");
    }
}

#[test]
fn json_lines_keep_their_text() {
    let file =
        "\u{feff}{\"id\": 4111111111111111111, \"x\": 1.10}\r\n\r\n{\"x\":[],\"id\":\"\\u00e9\"}";
    let rows = RowSet::parse(file.as_bytes(), None).unwrap();
    assert_eq!(
        read_value(&rows, "4111111111111111111"),
        r#"{"id": 4111111111111111111, "x": 1.10}"#
    );
    assert_eq!(read_value(&rows, "é"), r#"{"x":[],"id":"\u00e9"}"#);
}

#[test]
fn an_error_names_the_line_and_the_cause() {
    let cases: [(&[u8], &str); 20] = [
        (b"id,x\r\na,\"1\r\n2\"\r\n\r\nb,2\r\na,3\r\n", "line 6: the key \"a\" is also on line 2"),
        (b"id,x\na,1\n\nb\n", "line 4: the row has 1 fields, and the header has 2"),
        (b"id,x\na,1,\n", "line 2: the row has 3 fields"),
        (b"id,x\na,\"1\nb,2\n", "line 2: a field starts with a quotation mark"),
        (b"id,x\n,1\n", "line 2: the key is empty"),
        (b"id,x,x\n", "line 1: the header has the column \"x\" twice"),
        (b"id,\na,1\n", "line 2: column 2 has a value and no name"),
        (b"Rates\nid,x\n", "line 1: the first row must be a header with the column \"id\""),
        (b"id\n4.11111E+15\n", "line 2: the key \"4.11111E+15\" is a number that a spreadsheet"),
        (
            b"id;x\na;7\nb;1.250\n",
            "line 3: column \"x\": \"1.250\" can have decimals or a thousands",
        ),
        (b"id\n1.0\n4111111111111111.0\n", "line 3: the key \"4111111111111111.0\" is a number"),
        (
            b"id\n10.100.100.100\n4 111 111 111 111 111\n",
            "line 3: the key \"4 111 111 111 111 111\" is",
        ),
        (b"id,x\na,1\nb,#DIV/0!\n", "line 3: column \"x\": expected a number or an empty cell"),
        (
            b"id,x,y\na,NA,NaN\nb,true,1\n",
            "line 2: column \"y\": expected a number or an empty cell",
        ),
        (b"id\nZo\xeb\n", "line 2: the text is neither UTF-8"),
        (b"{\"id\":1}\n{\"id\":\"1\"}", "line 2: the key \"1\" is also on line 1"),
        (b"{\"id\":1}\n\n{\"id\":2", "line 3: expected one JSON object on each line"),
        (b"{\"id\":1.5}", "line 1: the field \"id\" must be a string or an integer"),
        (b"[\n{\"id\":1}]", "line 1: expected one JSON object on each line, not an array"),
        (b" \n", "the file is empty"),
    ];
    for (file, expected) in cases {
        let message = RowSet::parse(file, Some("id")).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn an_update_has_the_column_types_of_the_published_file() {
    let schema = RowSet::parse(CLEAN.as_bytes(), None).unwrap().get_schema().clone();
    let rows = RowSet::parse_update(b"zip,card,rate\n80331,9,2\n", &schema).unwrap();
    assert_eq!(read_value(&rows, "9"), r#"{"zip":"80331","card":"9","rate":2}"#);
    let error = RowSet::parse_update(b"card,rate\n9,n/a\n", &schema).unwrap_err();
    assert!(error.to_string().starts_with("line 2: column \"rate\": expected a number"), "{error}");
}

#[test]
fn a_file_of_several_batches_has_every_row_and_exact_lines() {
    let csv = |number| format!("k{number},\"{number}\r\n{:90}.\"\r\n", "");
    let json = |number| format!("{{\"id\":\"k{number}\",\"x\":\"é{:90}\"}}\n\n", "");
    for (header, format_row) in [("id,x\r\n", &csv as &dyn Fn(u32) -> String), ("\n", &json)] {
        let file = header.to_owned() + &(0..30_000).map(format_row).collect::<String>();
        assert_eq!(RowSet::parse(file.as_bytes(), None).unwrap().get_count(), 30_000);
        let error = RowSet::parse((file + &format_row(20_000)).as_bytes(), None).unwrap_err();
        assert_eq!(error.to_string(), "line 60002: the key \"k20000\" is also on line 40002");
    }
}

#[test]
fn fuzz_files() {
    let corpus = [
        CLEAN,
        "sep=;\r\n;id;x\r\n0;é;1,5\r\n1;\"b\";2E+3\r\n",
        "{\"id\":1}\n{\"id\":\"é\",\"x\":[1]}\n",
    ];
    fuzz_parser(&corpus, |file| {
        let Ok(rows) = RowSet::parse(file, None) else { return false };
        for (_, value) in rows.list_changes() {
            serde_json::from_slice::<serde::de::IgnoredAny>(value.unwrap()).unwrap();
        }
        true
    });
}
