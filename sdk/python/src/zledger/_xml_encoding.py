"""Decodes an XML document as the ledger does, so that a report can be compared with it."""

import codecs
import re

MAX_DECLARATION_BYTES = 256
# The ledger follows the WHATWG Encoding Standard, in which these names mean other encodings.
WHATWG_CODECS = {
    "ascii": "cp1252",
    "big5": "big5hkscs",
    "euc_kr": "cp949",
    "gb2312": "gb18030",
    "gbk": "gb18030",
    "iso8859-1": "cp1252",
    "iso8859-9": "cp1254",
    "iso8859-11": "cp874",
    "shift_jis": "cp932",
    "tis-620": "cp874",
    "utf-16": "utf-8",
    "utf-16-be": "utf-8",
    "utf-16-le": "utf-8",
}
# The byte sequences that Python's codecs map to other characters, with the ledger's code points.
WHATWG_CODE_POINTS = {
    "big5hkscs": "a145:2027 a14e:fe51 a1c2:af a1e3:ff5e a1f2:2295 a1f3:2299 a241:2215 a242:fe68 "
    "a244:ffe5 a246:ffe0 a247:ffe1",
    "euc_jp": "a1c1:ff5e a1c2:2225 a1dd:ff0d a1f1:ffe0 a1f2:ffe1 a2cc:ffe2 8fa2b7:ff5e",
    "gb18030": "a3a0:3000 a6d9:fe10 a6da:fe12 a6db:fe11 a6dc:fe13 a6dd:fe14 a6de:fe15 a6df:fe16 "
    "a6ec:fe17 a6ed:fe18 a6f3:fe19 a8bc:1e3f fe59:9fb4 fe61:9fb5 fe66:9fb6 fe67:9fb7 fe6d:9fb8 "
    "fe7e:9fb9 fe90:9fba fea0:9fbb 8135f437:e7c7",
    "koi8-u": "ae:45e be:40e",
}
# One character that is not ASCII, in each of those codecs.
CHARACTER_PATTERNS = {
    "big5hkscs": rb"[\x80-\xff].?",
    "euc_jp": rb"\x8f..|[\x80-\xff].?",
    "gb18030": rb"[\x80-\xff](?:[0-9]..|.?)",
    "koi8-u": rb"[\x80-\xff]",
}
CODECS_BY_START = {
    rb"\xef\xbb\xbf": "utf-8",
    rb"\xff\xfe|[\x01-\x7f]\x00": "utf-16-le",
    rb"\xfe\xff|\x00[\x01-\x7f]": "utf-16-be",
}


def decode_document(message: bytes) -> str:
    """Return the text of `message`, or raise `ValueError`."""
    try:
        return _decode_bytes(message, _find_codec(message))
    except (LookupError, UnicodeError) as error:
        raise ValueError(f"cannot decode the message, so nothing was sent: {error}") from error


def _decode_bytes(message: bytes, codec: str) -> str:
    if codec == "iso2022_jp":
        # It has the table of EUC-JP, which lacks its yen sign and overline.
        parts = re.split("([\xa5\u203e])", message.decode(codec))
        parts[::2] = [_decode_bytes(part.encode("euc_jp"), "euc_jp") for part in parts[::2]]
        return "".join(parts)
    if codec not in WHATWG_CODE_POINTS:
        # The ledger refuses invalid Unicode itself.
        return message.decode(codec, "replace" if codec.startswith("utf-") else "strict")
    pairs = (pair.split(":") for pair in WHATWG_CODE_POINTS[codec].split())
    characters = {bytes.fromhex(key): chr(int(code_point, 16)) for key, code_point in pairs}
    sequences = re.split(b"(?s)(%s)" % CHARACTER_PATTERNS[codec], message)
    return "".join(characters.get(it) or it.decode(codec) for it in sequences)


def _find_codec(message: bytes) -> str:
    for start, codec in CODECS_BY_START.items():
        if re.match(start, message):
            return codec
    declared = re.match(
        rb"<\?xml\s[^>]*encoding\s*=\s*.\s*([\w.:-]+)[^>]*\?>",
        message.lstrip()[:MAX_DECLARATION_BYTES],
    )
    name = codecs.lookup(declared[1].decode() if declared else "utf-8").name
    return WHATWG_CODECS.get(name, name)
