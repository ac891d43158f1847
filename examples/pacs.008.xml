<?xml version="1.0" encoding="UTF-8"?>
<!-- Names both ledger accounts, so it needs no entry in the bank directory. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>EXAMPLE-1</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>INVOICE-4711</EndToEndId>
        <UETR>7c9e6679-7425-40de-944b-e07fc1f90ae7</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">125.50</IntrBkSttlmAmt>
      <ChrgBr>SHAR</ChrgBr>
      <Dbtr><Nm>Example Importers Pte Ltd</Nm></Dbtr>
      <DbtrAcct><Id><Othr><Id>sg:1:1001</Id></Othr></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>AAAASGSG</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Exporters GmbH</Nm></Cdtr>
      <CdtrAcct><Id><Othr><Id>fra:17:3003</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
