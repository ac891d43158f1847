<?xml version="1.0" encoding="UTF-8"?>
<!-- The receiver of pacs.008.xml pays a part of it back. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">
  <PmtRtr>
    <GrpHdr>
      <MsgId>EXAMPLE-2</MsgId>
      <CreDtTm>2027-01-04T10:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <TxInf>
      <RtrId>RETURN-1</RtrId>
      <OrgnlEndToEndId>INVOICE-4711</OrgnlEndToEndId>
      <OrgnlUETR>7c9e6679-7425-40de-944b-e07fc1f90ae7</OrgnlUETR>
      <RtrdIntrBkSttlmAmt Ccy="EUR">25.50</RtrdIntrBkSttlmAmt>
      <RtrRsnInf><Rsn><Cd>AM09</Cd></Rsn></RtrRsnInf>
    </TxInf>
  </PmtRtr>
</Document>
